// The handle to a fork, and its writes.

import { type Change, type Channel, type Recipe, recipeOf, Seal } from './channel.js';
import { ForkwoodError, hasCode } from './errors.js';
import { FIELD_BYTES, type Field, orZero, pack, unpack } from './field.js';
import type * as proto from './generated/forkwood.js';
import type { Genesis } from './genesis.js';
import { entries, invalid, list, options, whole } from './input.js';
import { Publishes } from './publishes.js';
import type { Dormant } from './replay/dormant.js';
import { type Answer, type Op, PendingOp, Publish, Renewal } from './request.js';
import type {
  BatchWitness,
  ExpectedRoots,
  Header,
  Item,
  Leaves,
  Proposal,
  SequentialWitness,
  Witness,
} from './types.js';
import { type AnswerOf, leafFromWire, ofKind, View } from './view.js';

/** As long as the path of the highest tree. */
const ZERO_PATH = Buffer.alloc(64 * FIELD_BYTES);

/**
 * A private copy of a block's state on one server.
 *
 * Every method submits its operation **when it is called**, and operations take effect in that
 * order, awaited or not. Submitting never waits, so it is the caller that bounds how much is
 * queued, by awaiting answers. A fork that is not closed lives until its lease ends.
 */
export class Fork extends View implements AsyncDisposable {
  /** For a fork of a proposal, the newest block under that which was committed when it opened. */
  readonly base: Header;
  readonly #channel: Channel;
  /**
   * Set once `attempt` has been read. A promise cannot tell whether its caller still waits for it.
   * So that id's refusal also ends the next commit, unless its `code` or the new id was read.
   */
  #saved: { attempt: string; refusal?: unknown } | undefined;
  /** The changes whose promises are not settled yet. */
  readonly #unheard = new Set<Change>();
  /**
   * Changes whose callers hear of them through a view, and so later than this fork's promises tell.
   * @internal
   */
  readonly unheardOutside = new Set<Change>();
  /** @internal */
  lastChange: Change | undefined;
  #isRenewing = false;
  readonly #publishes = new Publishes();

  /** @internal */
  constructor(
    genesis: Genesis,
    channel: Channel,
    private readonly onSealed: (id: Buffer) => void,
    private readonly branchBy: (recipe: Promise<Recipe>) => [Fork, Dormant],
    /** Whether `Client.outcome` has told of this attempt's refusal. */
    private readonly wasTold: (attempt: string) => boolean,
  ) {
    super(genesis);
    this.#channel = channel;
    this.base = genesis.header(channel.base);
  }

  /** The proposal that the fork builds on, as it was when the fork was opened or last sealed. */
  get proposal(): Proposal | undefined {
    const { proposal } = this.#channel;
    return proposal && this.genesis.proposal(proposal);
  }

  /** The id of the server that holds the fork. This and the next two change when it is rebuilt. */
  get server(): number {
    return this.#channel.link.server.id;
  }

  /** @internal */
  get serverIfOpen(): number | undefined {
    try {
      return this.server;
    } catch {
      return undefined;
    }
  }

  /** In hex, as `forkwood forks` lists it. */
  get id(): string {
    return this.#channel.id.toString('hex');
  }

  /** The id of the commit that is in doubt, or else of the next one, for `Client.outcome`. */
  get attempt(): string {
    this.#channel.keepAttempt?.();
    this.#saved = { attempt: this.#channel.attempt.toString('hex') };
    return this.#saved.attempt;
  }

  /** Whether the last commit's outcome is still to be learned. */
  get inDoubt(): boolean {
    return this.#channel.inDoubt;
  }

  /** @internal */
  expectPublished(): void {
    this.#channel.expectPublished?.(this.genesis.trees);
  }

  /**
   * A fork with this replayable one's changes so far, and the channel that must be woken for it to
   * run anything. Like a commit, it fails behind a refusal that its caller has yet to hear.
   * @internal
   */
  branch(): [Fork, Dormant] {
    const trusted = this.#trusted();
    const unlessRefused = (recipe: Recipe) => {
      const refused = trusted.filter(({ refusal }) => refusal);
      if (refused.length === 0) return recipe;
      const fatal = refused.find((it) => it.isTold || hasCode(it.refusal, 'fork_not_found'));
      if (fatal) throw fatal.refusal;
      const message = refused[0]?.refusal?.message;
      throw invalid(`the view was branched before an earlier change was refused (${message})`);
    };
    return this.branchBy(recipeOf(this.#channel).then(unlessRefused));
  }

  /**
   * Renews the lease. It waits out any outage, so it cannot lose the fork.
   * @internal
   */
  async renew(): Promise<void> {
    if (this.#isRenewing) return;
    this.#isRenewing = true;
    const renewal = new Renewal();
    this.submit(renewal);
    await renewal.promise.catch(() => {});
    this.#isRenewing = false;
  }

  /** @internal */
  protected submit(op: PendingOp): void {
    this.#channel.submit(op);
  }

  /** Atomic over all its trees. */
  write(leaves: Leaves): Promise<void> {
    const op = (): Op => {
      const trees = entries('leaves', leaves).map(([tree, items]) => this.#items(tree, items));
      return { $case: 'write', value: { trees } };
    };
    return this.#change(op, 'written', () => {});
  }

  /** Writes to an indexed tree one item at a time, with witnesses. */
  insertSequential(tree: string, items: readonly Item[]): Promise<SequentialWitness> {
    const op = (): Op => ({
      $case: 'insert',
      value: { items: this.#items(tree, items) },
    });
    return this.#change(op, 'sequential', ({ lowLeaves, insertions }) => ({
      lowLeaves: lowLeaves.map(witness),
      insertions: insertions.map(witness),
    }));
  }

  /**
   * Writes to an indexed tree as one subtree, with witnesses. The blank ones are one object. The
   * subtree path is empty where it would prove nothing, unless it is `unchecked`, as in Aztec.
   */
  insertBatch(
    tree: string,
    items: readonly Item[],
    subtreeHeight: number,
    given: { unchecked?: boolean } = {},
  ): Promise<BatchWitness> {
    const op = (): Op => {
      whole('subtree height', subtreeHeight, this.genesis.tree(tree).height);
      const { unchecked = false } = options('`insertBatch`', given, 'unchecked');
      if (typeof unchecked !== 'boolean') throw invalid('`unchecked` must be a boolean');
      return {
        $case: 'insert',
        value: { items: this.#items(tree, items), subtreeHeight, unchecked },
      };
    };
    return this.#change(op, 'batch', (batch): BatchWitness => {
      const keys = unpack(batch.sortedLeaves?.keys ?? Buffer.alloc(0));
      const values = unpack(batch.sortedLeaves?.values ?? Buffer.alloc(0));
      const isMap = this.genesis.tree(tree).kind === 'indexed_map';
      return {
        lowLeaves: batchWitnesses(batch.lowLeaves),
        sortedLeaves: isMap ? keys.map((key, at) => [key, orZero(values[at])]) : keys,
        sortedIndices: batch.sortedIndices,
        subtreePath: unpack(batch.subtreePath),
      };
    });
  }

  /** Pushes the state of all trees. This and the next two give the checkpoints open afterwards. */
  checkpoint(): Promise<number> {
    return this.#change(() => ({ $case: 'checkpoint', value: {} }), 'depth', Number);
  }

  /** Pops a checkpoint and restores it. */
  revert(): Promise<number> {
    return this.#change(() => ({ $case: 'revert', value: {} }), 'depth', Number);
  }

  /** Pops a checkpoint and leaves the trees alone. */
  keep(): Promise<number> {
    return this.#change(() => ({ $case: 'keep', value: {} }), 'depth', Number);
  }

  /**
   * Lets every client's forks share the work of this fork as it now stands. A proposer calls it
   * when its block is final. It changes no answer.
   *
   * Like a commit, it is refused behind a refusal that you have yet to hear. After `outcome_unknown`
   * the fork may be published.
   */
  publish(): Promise<void> {
    return this.#publishes.call(async () => {
      const publish = new Publish(this.#trusted());
      this.submit(publish);
      await publish.promise;
    });
  }

  /**
   * Makes the writes since the fork's base or its last seal a proposal, on which the fork goes on.
   * It is refused as `invalid_argument` with an open checkpoint, and like a commit behind a refusal.
   *
   * A replayable fork can then be rebuilt only from that proposal, so publish it if the fork is to
   * outlive its server.
   */
  async seal(): Promise<Proposal> {
    const seal = new Seal(this.#trusted());
    this.#channel.seal(seal);
    this.#unheard.add(seal);
    this.lastChange = seal;
    try {
      const proposal = await seal.promise;
      this.onSealed(proposal.id);
      return this.genesis.proposal(proposal);
    } finally {
      this.#unheard.delete(seal);
    }
  }

  /**
   * Makes the fork the next block, if the tip is still its base, or the block that its proposal became.
   *
   * It is refused as `invalid_argument` unless the fork has `roots`, and if an earlier change is
   * refused whose promise had not rejected when this was called. The fork stays usable.
   *
   * After `outcome_unknown` the fork is frozen, and calling this again gives the true outcome,
   * even if the fork's server has died. Once it has succeeded it keeps giving that block, unless
   * that lacks `roots`.
   */
  async commit(metadata?: Uint8Array, roots?: ExpectedRoots): Promise<Header> {
    const check = this.checkOf(roots);
    return check(await this.commitIf(undefined, metadata, roots));
  }

  /**
   * @internal Gives the verdict for a commit that names `roots`, once the fork has become a block.
   * An earlier commit may have won that, and named others.
   */
  checkOf(roots?: ExpectedRoots): (block: Header) => Header {
    const named = this.genesis.commitContent(undefined, roots).roots;
    return (block) => {
      for (const { tree, root, size } of named) {
        const name = this.genesis.trees[tree]?.name as string;
        const has = block.trees[name];
        if (has?.root.equals(root) && (size ?? has.size) === has.size) continue;
        const why = `whose "${name}" has another root or size`;
        throw invalid(`an earlier commit has made block ${block.number}, ${why}`);
      }
      return block;
    };
  }

  /**
   * @internal With a version, it is `stale_base` unless the chain still has that one. The block may
   * be that of an earlier commit, with other roots.
   */
  async commitIf(
    ifVersion?: number,
    metadata?: Uint8Array,
    roots?: ExpectedRoots,
  ): Promise<Header> {
    const content = { ...this.genesis.commitContent(metadata, roots), ifVersion };
    const saved = this.#saved;
    if (saved?.refusal) {
      this.#saved = undefined;
      if (!this.wasTold(saved.attempt)) throw saved.refusal;
    }
    try {
      return this.genesis.header(await this.#channel.commit(content, this.#trusted()));
    } catch (error) {
      const isRefusal = error instanceof ForkwoodError && !hasCode(error, 'outcome_unknown');
      throw this.#saved && isRefusal ? this.#keepUntilHeard(this.#saved.attempt, error) : error;
    }
  }

  #keepUntilHeard(attempt: string, refusal: ForkwoodError): ForkwoodError {
    this.#saved = { attempt, refusal };
    const get = () => {
      if (this.#saved?.refusal === refusal) this.#saved = undefined;
      return refusal.code;
    };
    return Object.defineProperty(new ForkwoodError(refusal.code, refusal.reason), 'code', { get });
  }

  /** Lets go of the fork once the operations already submitted have run. It never fails. */
  close(): Promise<void> {
    this.#publishes.isClosed = true;
    return this.#channel.close();
  }

  [Symbol.asyncDispose](): Promise<void> {
    return this.close();
  }

  #trusted(): Change[] {
    return [...this.#unheard, ...this.unheardOutside];
  }

  /** Callers return this very promise, so that its end is when their own caller can know. */
  async #change<Kind extends Answer['$case'], T>(
    op: () => Op,
    kind: Kind,
    convert: (answer: AnswerOf<Kind>) => T,
  ): Promise<T> {
    let change: Change & { promise: Promise<Answer> };
    try {
      const pending = new PendingOp(op());
      this.submit(pending);
      change = pending;
    } catch (error) {
      change = { refusal: error as Error, promise: Promise.reject(error) };
    }
    this.#unheard.add(change);
    this.lastChange = change;
    try {
      return convert(ofKind(await change.promise, kind));
    } finally {
      this.#unheard.delete(change);
    }
  }

  #items(name: string, items: readonly Item[]): proto.Items {
    const tree = this.genesis.id(name);
    if (this.genesis.tree(name).kind !== 'indexed_map') {
      return {
        tree,
        keys: pack(items as Field[], this.genesis.hash),
        values: Buffer.alloc(0),
        zeroValues: false,
      };
    }
    if (!list('items', items).every((item) => Array.isArray(item) && item.length === 2)) {
      throw invalid(`the items of "${name}" are [key, value] pairs`);
    }
    const pairs = items as [Field, Field][];
    return {
      tree,
      keys: pack(
        pairs.map(([key]) => key),
        this.genesis.hash,
      ),
      values: pack(
        pairs.map(([, v]) => v),
        this.genesis.hash,
      ),
      zeroValues: false,
    };
  }
}

/** A padded batch has mostly blank witnesses, and to unpack each would take longer than the rest. */
function batchWitnesses(all: proto.Witness[]): Witness[] {
  let blank: Witness | undefined;
  return all.map((one) => {
    if (!isBlank(one)) return witness(one);
    blank ??= witness(one);
    return blank;
  });
}

/** The protocol leaves out a leaf's fields that are zero. */
function isBlank({ index, leaf, path }: proto.Witness): boolean {
  const hasContent = leaf?.key.length || leaf?.value.length || leaf?.nextKey.length;
  return (
    index === 0 &&
    !hasContent &&
    !leaf?.nextIndex &&
    path.equals(ZERO_PATH.subarray(0, path.length))
  );
}

function witness({ index, leaf, path }: proto.Witness): Witness {
  return { index, leaf: leafFromWire(leaf), path: unpack(path) };
}
