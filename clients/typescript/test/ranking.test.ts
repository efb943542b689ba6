// The order in which a client tries servers that gather validators, and that are near or far.

import assert from 'node:assert/strict';
import { test } from 'node:test';
import type { Settings } from '../src/config.js';
import { Link } from '../src/transport/link.js';
import { type Purpose, rank } from '../src/transport/ranking.js';

function linksAt(roundTripsMs: number[], gathering: number): Link[] {
  return roundTripsMs.map((ms, id) => {
    const link = new Link({ id, address: `server-${id}:1`, voter: false }, {} as Settings, {});
    link.distance.roundTripMs = ms;
    link.isForValidators = id < gathering;
    return link;
  });
}

/** The servers that come first in some draw. */
function firsts(links: Link[], purpose: Purpose) {
  const first = () => {
    for (const link of links) link.drawAgain();
    return rank([...links], purpose)[0]?.server.id;
  };
  return [...new Set(Array.from({ length: 200 }, first))].sort();
}

test('validators go to the nearest that gather, and builders to the nearest others', () => {
  const links = linksAt([2.5, 1.3, 1.4, 0.9, 2.4], 3);
  assert.deepEqual(firsts(links, 'validate'), [1, 2]);
  assert.deepEqual(firsts(links, 'build'), [3]);
});

test('a crowded server is left for one a little further, and not for one far away', () => {
  for (const [otherMs, first] of [
    [1.3, 1],
    [50, 0],
  ] as const) {
    const links = linksAt([1, otherMs], 0);
    links[0]?.distance.noteCrowded();
    assert.deepEqual(firsts(links, 'validate'), [first]);
  }
});

test('a slow server is left unless the others are further than it is slow', () => {
  for (const [slowByUs, otherMs, first] of [
    [2000, 5, 1],
    [2000, 150, 0],
    [99_000, 150, 1],
  ] as const) {
    const links = linksAt([0.1, otherMs], 0);
    Object.assign(links[0] as Link, { slowByUs });
    assert.deepEqual(firsts(links, 'validate'), [first]);
  }
});

test('a slow server on this machine is left only once it is of no use', () => {
  for (const [slowByUs, first] of [
    [2000, 0],
    [29_000, 0],
    [30_000, 1],
  ] as const) {
    const links = linksAt([0.05, 2.5], 0);
    Object.assign(links[0] as Link, { slowByUs }).distance.isLocal = true;
    assert.deepEqual(firsts(links, 'build'), [first]);
  }
});
