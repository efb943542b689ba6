// A cluster's trees. Callers name them, and the protocol numbers them.

import { parse } from 'smol-toml';
import { ForkwoodError } from './errors.js';
import { orZero } from './field.js';
import type * as proto from './generated/forkwood.js';
import type { Header, Roots, Tree } from './types.js';

const KINDS = ['append_only', 'indexed_set', 'indexed_map'] as const;

export class Genesis {
  readonly trees: readonly Tree[];

  /** @internal */
  constructor({ trees, genesisToml }: proto.Description) {
    const specs = parse(genesisToml, { integersAsBigInt: true }).trees as Record<
      string,
      bigint | undefined
    >[];
    this.trees = trees.map(({ name, kind, height }, id) => {
      const { node_separator: nodeSeparator, leaf_separator: leafSeparator } = specs[id] ?? {};
      return {
        name,
        kind: KINDS[kind],
        height,
        ...(nodeSeparator !== undefined && { nodeSeparator }),
        ...(leafSeparator !== undefined && { leafSeparator }),
      };
    });
  }

  tree(name: string): Tree {
    const tree = this.trees.find((tree) => tree.name === name);
    if (!tree) throw new ForkwoodError('invalid_argument', `there is no tree named "${name}"`);
    return tree;
  }

  /** @internal */
  id(name: string): number {
    return this.trees.indexOf(this.tree(name));
  }

  /** @internal */
  byName<T>(inOrder: T[]): Record<string, T> {
    return Object.fromEntries(inOrder.map((value, id) => [this.trees[id]?.name, value]));
  }

  /** @internal */
  roots(trees: proto.TreeState[]): Roots {
    return this.byName(trees.map(({ root, size }) => ({ root: orZero(root), size })));
  }

  /** @internal */
  header(header: proto.Header): Header {
    return { ...header, trees: this.roots(header.trees) };
  }
}
