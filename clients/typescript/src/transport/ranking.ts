// The order in which a client tries the servers.

import { asNearAs, reach } from './distance.js';
import type { Link } from './link.js';

/** A validator that holds its last forks keeps its server, and a fleet in one process spreads. */
const FORKS_KEPT_TOGETHER = 4;
/**
 * What slows a server on this machine slows this client too, wherever its fork is. So it is kept
 * until it adds this to a request: nine seconds on a chain of 296.
 */
const USELESS_SLOW_BY_US = 30_000;

/**
 * A validator's fork goes where validators gather, and a builder's to the other servers. Other
 * calls stay with one server.
 */
export type Purpose = 'validate' | 'build' | 'call';

/** Sorts the links in place. The server `beside` comes first among those that are as sound. */
export function rank(links: Link[], purpose: Purpose, beside?: number): Link[] {
  const tier = (link: Link): number =>
    16 * Number(link.health.isShunned) +
    8 * Number(link.server.address !== link.settings.prefer) +
    4 * Number(!link.isOpen) +
    2 * Number(!link.distance.isLocal || link.slowByUs >= USELESS_SLOW_BY_US) +
    Number(purpose === (link.isForValidators ? 'build' : 'validate'));
  const bestTier = Math.min(...links.map(tier));
  const distanceMs = (link: Link): number =>
    (link.distance.ms ?? Number.POSITIVE_INFINITY) + link.slowByUs / 1000;
  const best = links.filter((link) => tier(link) === bestTier);
  const nearestMs = (some: Link[]) => Math.min(...some.map(distanceMs));
  const wellMs = nearestMs(best.filter((link) => !link.isSlow));
  // A slow server is still better than one on another continent.
  const avoidsSlow = wellMs <= reach(nearestMs(best));
  const isAvoided = (link: Link): number => Number(avoidsSlow && link.isSlow);
  const nearMs = asNearAs(avoidsSlow ? wellMs : nearestMs(best));
  const isFar = (link: Link): number => Number(distanceMs(link) > nearMs);
  const forks = (link: Link): number =>
    ({ validate: Math.floor(link.forks / FORKS_KEPT_TOGETHER), build: link.forks, call: 0 })[
      purpose
    ];
  return links.sort(
    (a, b) =>
      tier(a) - tier(b) ||
      isAvoided(a) - isAvoided(b) ||
      Number(b.server.id === beside) - Number(a.server.id === beside) ||
      isFar(a) - isFar(b) ||
      forks(a) - forks(b) ||
      a.rank - b.rank,
  );
}
