// Draws the chain, the extents and the charts as SVG.

function svg(name, attributes, ...children) {
  const node = document.createElementNS('http://www.w3.org/2000/svg', name);
  for (const [key, value] of Object.entries(attributes)) node.setAttribute(key, value);
  node.append(...children);
  return node;
}

function label(x, y, anchor, text) {
  return svg('text', { x, y, 'text-anchor': anchor }, text);
}

/** Canonical blocks take row 0. A dropped block stays in its parent's row while that is free. */
function placeInRows(blocks) {
  const rows = new Map();
  const taken = new Set();
  for (const { number, parent, height, standing } of blocks) {
    let row = standing === 'dropped' ? rows.get(parent) || 1 : 0;
    while (taken.has(`${row} ${height}`)) row += 1;
    taken.add(`${row} ${height}`);
    rows.set(number, row);
  }
  return rows;
}

export function drawChain(blocks, describe) {
  const [step, width, height, rowStep] = [50, 42, 24, 32];
  const rows = placeInRows(blocks);
  const heights = [...new Set(blocks.map((block) => block.height))].sort((a, b) => a - b);
  const place = (block) => [
    2 + heights.indexOf(block.height) * step,
    2 + rows.get(block.number) * rowStep,
  ];
  const bottom = (Math.max(0, ...rows.values()) + 1) * rowStep + 8;
  const parts = heights.map((at, column) =>
    label(2 + column * step + width / 2, bottom, 'middle', at),
  );
  for (const block of blocks) {
    const [x, y] = place(block);
    const parent = blocks.find(({ number }) => number === block.parent && number !== block.number);
    if (parent) {
      const [fromX, fromY] = place(parent);
      const d = `M${fromX + width} ${fromY + height / 2}h${(step - width) / 2}V${y + height / 2}H${x}`;
      parts.push(svg('path', { class: 'link', d }));
    }
    const name = label(x + width / 2, y + 16, 'middle', shortened(block.number));
    const box = svg('rect', { x, y, width, height, rx: 5 });
    parts.push(
      svg('g', { class: `block ${block.standing}` }, svg('title', {}, describe(block)), box, name),
    );
  }
  return svg(
    'svg',
    { viewBox: `0 0 ${25 * step} ${bottom + 4}`, role: 'img', 'aria-label': 'chain' },
    ...parts,
  );
}

/** A box holds five digits. Its title has the whole number. */
function shortened(number) {
  return number < 100_000 ? String(number) : `…${String(number).slice(-4)}`;
}

/** By their numbers in the protocol. */
const EXTENT_STATES = ['sound', 'moving', 'healing', 'short', 'unreadable'];

/** A square for each extent. In a huge tree one stands for several, and shows the worst. */
export function drawExtents(trees) {
  const [left, step, side, columns, mostSquares] = [110, 14, 11, 80, 640];
  const parts = [];
  let top = 2;
  for (const { name, states } of trees) {
    const each = Math.ceil(states.length / mostSquares);
    const squares = Math.ceil(states.length / each);
    parts.push(label(0, top + 10, 'start', name));
    for (let at = 0; at < squares; at++) {
      const state = EXTENT_STATES[Math.max(...states.slice(at * each, (at + 1) * each))];
      const which = each === 1 ? `extent ${at}` : `${each} extents from ${at * each}`;
      const [x, y] = [left + (at % columns) * step, top + Math.floor(at / columns) * step];
      const title = svg('title', {}, `${name}, ${which}: ${state}`);
      parts.push(svg('rect', { class: state, x, y, width: side, height: side, rx: 2 }, title));
    }
    top += Math.ceil(squares / columns) * step + 6;
  }
  const viewBox = `0 0 ${left + columns * step} ${top}`;
  return svg('svg', { viewBox, role: 'img', 'aria-label': 'extents' }, ...parts);
}

/** The next of 1, 2, 5, 10, ... */
function roundUp(value) {
  const power = 10 ** Math.floor(Math.log10(value));
  return [1, 2, 5, 10].map((step) => step * power).find((top) => top >= value);
}

/**
 * Draws the newest `places` values of each series, which are lists with gaps as `null`.
 * `ends` names the two ends of the time axis.
 */
export function drawChart(series, { places, format, ends, bars = false }) {
  const [left, right, top, bottom] = [52, 380, 10, 110];
  const most = roundUp(Math.max(0, ...series.flat()) || 1);
  const step = (right - left) / places;
  const y = (value) => bottom - (value / most) * (bottom - top);
  const parts = [0, most / 2, most].flatMap((value) => [
    svg('path', { class: 'axis', d: `M${left} ${y(value)}H${right}` }),
    label(left - 6, y(value) + 4, 'end', format(value)),
  ]);
  for (const [order, all] of series.entries()) {
    const values = all.slice(-places);
    const strokes = values.map((value, at) => {
      const x = right - (values.length - at - 0.5) * step;
      if (value === null) return '';
      if (bars) return `M${x - step * 0.35} ${bottom}V${y(value)}h${step * 0.7}V${bottom}z`;
      // A line of no length still shows as a dot.
      return (values[at - 1] ?? null) === null ? `M${x} ${y(value)}h0` : `L${x} ${y(value)}`;
    });
    const style = `${bars ? 'bar' : 'curve'} ${order === 0 ? 'first' : 'second'}`;
    parts.push(svg('path', { class: style, d: strokes.join('') }));
  }
  parts.push(label(left, bottom + 15, 'start', ends[0]), label(right, bottom + 15, 'end', ends[1]));
  return svg('svg', { viewBox: '0 0 384 130', role: 'img', 'aria-label': 'chart' }, ...parts);
}
