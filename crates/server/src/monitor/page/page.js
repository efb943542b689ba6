// Fills the status page from status.json, once a second. Values become text, never markup.

import { drawChain, drawChart, drawExtents } from './drawings.js';

const PERIOD_MS = 1000;
const PATIENCE_MS = 5000;

const find = (selector) => document.querySelector(selector);
const short = new Intl.NumberFormat('en', { notation: 'compact', maximumSignificantDigits: 3 });
const whole = new Intl.NumberFormat('en');

function scaled(value, units) {
  const [size, name] = units.findLast(([size]) => value >= size) ?? units[0];
  return `${Number((value / size).toPrecision(3))} ${name}`;
}
const bytes = (count) =>
  scaled(
    count,
    ['B', 'kB', 'MB', 'GB', 'TB'].map((name, at) => [1000 ** at, name]),
  );
const time = (ms) =>
  scaled(ms, [
    [1, 'ms'],
    [1e3, 's'],
    [6e4, 'min'],
    [3.6e6, 'h'],
    [8.64e7, 'days'],
  ]);

function element(name, properties, ...children) {
  const node = Object.assign(document.createElement(name), properties);
  node.append(...children);
  return node;
}
const styled = (className, text) => element('span', { className }, text);

/** A row that is short of cells stretches its last one. */
function fillTable(selector, heads, rows) {
  const cells = (row) =>
    row.map((value, at) => {
      const spare = at === row.length - 1 ? heads.length - row.length : 0;
      return element('td', spare ? { colSpan: spare + 1 } : {}, value);
    });
  const body = rows.length ? rows : [[styled('none', 'none')]];
  find(selector).replaceChildren(
    element('thead', {}, element('tr', {}, ...heads.map((head) => element('th', {}, head)))),
    element('tbody', {}, ...body.map((row) => element('tr', {}, ...cells(row)))),
  );
}

function stateOf(status) {
  if (status.draining) return styled('warn', 'draining');
  if (!status.ready) return styled('warn', status.waiting_for || 'not ready');
  if (status.waiting_for) return styled('warn', status.waiting_for);
  const lacksLeader = status.role !== 'holder' && status.leader === null;
  return lacksLeader ? styled('warn', 'no leader') : styled('good', 'ready');
}

function showServers({ servers, server, members }) {
  const row = ({ id, address, status, error }) => {
    const name = [`${id}${id === server ? ' (this one)' : ''}`, address];
    if (!status) return [...name, styled('bad', `unreachable: ${error}`)];
    const { role, lag, tip, forks, pins, memory_bytes, disk_bytes, uptime_s, version } = status;
    const sizes = [bytes(memory_bytes), bytes(disk_bytes)];
    return [
      ...name,
      role,
      stateOf(status),
      lag,
      tip,
      forks,
      pins,
      ...sizes,
      time(uptime_s * 1e3),
      version,
    ];
  };
  const heads = 'server address role state lag tip forks pins memory disk up version'.split(' ');
  fillTable('#servers', heads, servers.map(row));
  find('#servers-note').textContent =
    servers.length < members ? `${servers.length} of ${members}` : 'lag is in log entries';
}

function showExtents(
  { extents, trees, warnings, floor, width, copy_bytes, days_of_room },
  settings,
) {
  find('#extents-note').textContent = extents
    ? `${whole.format(extents.total)}, of which ${extents.short} short, ${extents.unreadable} unreadable and ${extents.moving} moving`
    : 'unknown without a leader';
  find('#warnings').replaceChildren(...warnings.map((text) => element('p', {}, text)));
  find('#extents').replaceChildren(drawExtents(trees));
  find('#floor').textContent = [
    ...(extents ? [`A copy takes ${bytes(copy_bytes)} on ${width} holder(s)`] : []),
    ...(days_of_room == null ? [] : [`Room is left for ${days_of_room.toFixed(1)} days`]),
    `Holders fold up to block ${floor.fold_to}, and layers are deleted up to block ${floor.drop_to}`,
    `Settings: ${Object.entries(settings)
      .map((pair) => pair.join('='))
      .join(' ')}`,
  ].join('. ');
}

function showHolders({ spread, holders, unlisted_holders }) {
  const zone = ({ name, holders, down, spares, used_bytes, room_bytes }) => [
    name,
    holders,
    styled(down ? 'bad' : '', down),
    spares,
    bytes(used_bytes),
    bytes(room_bytes),
  ];
  fillTable('#zones', 'zone holders down spares assigned room'.split(' '), spread.zones.map(zone));
  const row = ({ id, address, holder, status, error }) => {
    const name = [`${id}${holder.retiring ? ' (being removed)' : ''}`, address, holder.zone];
    if (!status) return [...name, styled('bad', error)];
    const sizes = [bytes(status.memory_bytes), bytes(status.disk_bytes)];
    return [...name, stateOf(status), holder.extents, ...sizes, time(status.uptime_s * 1e3)];
  };
  const heads = 'holder address zone state extents memory disk up'.split(' ');
  fillTable('#holders', heads, holders.map(row));
  find('#holders').hidden = holders.length === 0;
  find('#holders-note').textContent = unlisted_holders
    ? `${whole.format(unlisted_holders)} are only counted`
    : '';
}

function healthOf({ servers, spread }) {
  if (!servers.some(({ status }) => status?.role === 'leader')) return ['bad', 'No leader'];
  const { short, unreadable } = spread?.extents ?? {};
  if (unreadable) return ['bad', `${unreadable} extent(s) unreadable`];
  const ready = servers.filter(({ status }) => status && stateOf(status).className === 'good');
  const isWell = ready.length === servers.length && !short && !spread?.warnings.length;
  const lack = short ? `, ${short} extent(s) short` : '';
  return [isWell ? 'good' : 'warn', `${ready.length} of ${servers.length} servers ready${lack}`];
}

function showHealth(className, textContent) {
  Object.assign(find('#health'), { className, textContent });
}

function showChart(selector, figures, series, options) {
  const named = figures.map((text, at) => styled(at === 0 ? 'first' : 'second', text));
  find(`${selector} p`).replaceChildren(
    ...(named.length ? named : [styled('none', 'nothing yet')]),
  );
  find(`${selector} div`).replaceChildren(drawChart(series, options));
}

function showCharts({ blocks, samples, read_p50_ms: p50, read_p99_ms: p99 }) {
  const slots = blocks.map((block) => block.slot_ms);
  const last = slots.findLast((ms) => ms !== null);
  const slotFigures =
    last === undefined ? [] : [`last ${time(last)}, worst ${time(Math.max(...slots))}`];
  showChart('#slots', slotFigures, [slots], {
    places: 24,
    format: time,
    ends: ['24 blocks ago', 'newest'],
    bars: true,
  });

  const column = (name) => samples.map((sample) => sample[name]);
  const axis = { places: 90, ends: ['90 s ago', 'now'] };
  const readFigures = p50 === null ? [] : [`p50 ${time(p50)}`, `p99 ${time(p99)}`];
  showChart('#latency', readFigures, [column('read_p50_ms'), column('read_p99_ms')], {
    ...axis,
    format: time,
  });

  const load = [column('reads_per_s'), column('writes_per_s')];
  const peaks = load.map((rates) => short.format(Math.max(0, ...rates)));
  showChart('#load', [`peak ${peaks[0]} reads/s`, `${peaks[1]} writes/s`], load, {
    ...axis,
    format: short.format,
  });
}

function show(report) {
  const { cluster, server, servers, blocks, pins, forks, trees } = report;
  document.title = `Forkwood: server ${server}`;
  find('#identity').textContent = `${cluster}, as server ${server} sees it`;
  showServers(report);
  showHealth(...healthOf(report));
  for (const section of document.querySelectorAll('.spread')) section.hidden = !report.spread;
  if (report.spread) {
    showExtents(report.spread, report.settings);
    showHolders(report);
  }
  showCharts(report);
  const describe = ({ number, height, standing, new_leaves }) =>
    `block ${number} at height ${height}: ${standing}, ${whole.format(new_leaves)} new leaves`;
  find('#chain').replaceChildren(drawChain(blocks, describe));

  const standing = (name) =>
    styled(
      ['dropped', 'pruned'].includes(name) ? 'warn' : '',
      name === 'pending' ? 'not final' : name,
    );
  fillTable(
    '#pins',
    ['block', 'state', 'forks', 'proposals', 'held for'],
    pins.map((pin) => [
      pin.block,
      standing(pin.standing),
      pin.forks,
      pin.proposals,
      time(pin.oldest_ms),
    ]),
  );
  const live = servers.find(({ id }) => id === server)?.status?.forks ?? 0;
  find('#forks-note').textContent =
    live > forks.length ? `the ${forks.length} oldest of ${live} here` : 'on this server';
  fillTable(
    '#forks',
    ['base', 'age', 'idle', 'changes'],
    forks.map((fork) => [fork.base, time(fork.age_ms), time(fork.idle_ms), bytes(fork.bytes)]),
  );
  fillTable(
    '#trees',
    ['tree', 'leaves', 'root'],
    trees.map(({ name, size, root }) => [
      name,
      whole.format(size),
      element('span', { title: root }, `${root.slice(0, 14)}…`),
    ]),
  );
}

async function refresh() {
  try {
    const response = await fetch('status.json', { signal: AbortSignal.timeout(PATIENCE_MS) });
    if (!response.ok) throw new Error(await response.text());
    show(await response.json());
    find('main').className = '';
  } catch (error) {
    showHealth('bad', `This server does not answer, so the page is out of date (${error.message})`);
    find('main').className = 'stale';
  }
  setTimeout(refresh, PERIOD_MS);
}

await refresh();
