// A cluster's trees. Callers name them, and the protocol numbers them.

import { parse } from 'smol-toml';
import type { CommitContent } from './channel.js';
import { orZero, pack } from './field.js';
import type * as proto from './generated/forkwood.js';
import { entries, invalid, whole } from './input.js';
import { HASHES, type HashName } from './proofs/hashing.js';
import type { ExpectedRoots, Header, Proposal, Roots, Tree } from './types.js';

const KINDS = ['append_only', 'indexed_set', 'indexed_map'] as const;

export class Genesis {
  readonly trees: readonly Tree[];
  /** The hash of all its trees. */
  readonly hash: HashName;

  /** @internal */
  constructor(trees: readonly Tree[]) {
    this.trees = trees;
    this.hash = trees[0]?.hash ?? 'poseidon2';
  }

  /** @internal */
  static described({ trees, genesisToml, refusesPadding }: proto.Description): Genesis {
    const file = parse(genesisToml, { integersAsBigInt: true });
    const specs = file.trees as Record<string, bigint | undefined>[];
    const hash = HASHES.find((hash) => hash === (file.hash ?? 'poseidon2'));
    if (!hash) throw invalid(`this state has the hash ${file.hash}, which needs a later client`);
    const described = trees.map(({ name, kind, height }, id) => {
      const { node_separator: nodeSeparator, leaf_separator: leafSeparator } = specs[id] ?? {};
      return {
        name,
        kind: KINDS[kind],
        height,
        ...(hash !== 'poseidon2' && { hash }),
        ...(nodeSeparator !== undefined && { nodeSeparator }),
        ...(leafSeparator !== undefined && { leafSeparator }),
        ...(refusesPadding && KINDS[kind] !== 'append_only' && { refusesPadding }),
      };
    });
    return new Genesis(described);
  }

  tree(name: string): Tree {
    const tree = this.trees.find((tree) => tree.name === name);
    if (!tree) throw invalid(`there is no tree named "${String(name)}"`);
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
    return this.byName(trees.map(({ root, size }) => ({ root: Buffer.from(orZero(root)), size })));
  }

  /** @internal */
  inOrder(given: Roots): proto.TreeState[] {
    const { roots } = this.commitContent(undefined, given);
    if (roots.length !== this.trees.length) throw invalid('the state of every tree is needed');
    return roots.toSorted((a, b) => a.tree - b.tree).map(({ root, size = 0 }) => ({ root, size }));
  }

  /** @internal */
  header(header: proto.Header): Header {
    return { ...header, metadata: Buffer.from(header.metadata), trees: this.roots(header.trees) };
  }

  /** @internal */
  headerToWire(header: Header): proto.Header {
    const { metadata } = this.commitContent(header?.metadata);
    const trees = this.inOrder(header?.trees);
    return {
      number: whole('number', header.number),
      parent: header.parent,
      height: header.height,
      trees,
      metadata,
    };
  }

  /** @internal */
  proposal({ id, parent, height, trees, block }: proto.Proposal): Proposal {
    return {
      id: id.toString('hex'),
      parent:
        parent?.$case === 'parentProposal'
          ? { proposal: parent.value.toString('hex') }
          : { block: parent?.value ?? 0 },
      height,
      trees: this.roots(trees),
      ...(block !== undefined && { block }),
    };
  }

  /** @internal */
  commitContent(metadata: Uint8Array = Buffer.alloc(0), roots: ExpectedRoots = {}): CommitContent {
    if (!(metadata instanceof Uint8Array)) throw invalid('the metadata must be a buffer');
    const expected = entries('roots', roots).map(([name, state]) => {
      const tree = this.id(name);
      if (state instanceof Uint8Array) return { tree, root: pack([state], this.hash) };
      return { tree, root: pack([state?.root], this.hash), size: whole('size', state.size) };
    });
    return { metadata: Buffer.from(metadata), roots: expected };
  }
}
