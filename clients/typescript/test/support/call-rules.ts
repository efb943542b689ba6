// Runs the cases of `crates/client/tests/call-rules.txt`, whose head explains them.

import assert from 'node:assert/strict';
import { readFileSync } from 'node:fs';
import { join } from 'node:path';
import { describe, test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import {
  type Client,
  ExecutorView,
  type Field,
  type Fork,
  ForkwoodError,
  field,
  type Roots,
  toBigInt,
} from '../../src/index.js';
import { forkwood, LocalCluster, REPOSITORY, until } from './cluster.js';
import { Network } from './proxy.js';

const HOME = 3;
const MAP = 'public_data';
/** Keys below this are taken at genesis. */
const FIRST_KEY = 1000;

/** A replayable fork here always rebuilds when it is lost. */
const KINDS = ['plain', 'rebuilding', 'view'];
/** Of what a case may need. */
const LACKED = ['cancel', 'late_hearing'];

const key = (word: string | undefined) => field(FIRST_KEY + Number(word));
const showValue = (value: Field | undefined) => (value ? `${toBigInt(value)}` : 'none');
const ok = () => 'ok';

class Run {
  readonly #proposals = new Map<string | undefined, string>();
  readonly #views = new Map<string | undefined, Fork | ExecutorView>();
  readonly #waiting = new Map<string | undefined, Promise<string>>();
  #notedRoots: Roots = {};
  #savedAttempt = '';

  constructor(
    private readonly cluster: LocalCluster,
    private readonly network: Network,
    private readonly other: Client,
    private subject: Fork | ExecutorView,
  ) {
    this.#views.set('trunk', subject);
  }

  /** Gives the result as the table writes it. */
  async #call(words: string[]): Promise<string> {
    try {
      return await this.#onOther(words);
    } catch (error) {
      if (error instanceof ForkwoodError) return error.code;
      throw error;
    }
  }

  async #onOther(words: string[]): Promise<string> {
    const [{ other }, [call, first, second]] = [this, words];
    switch (call) {
      case 'other':
        return this.#onClient(other, words.slice(1));
      case 'tip':
        return `${(await other.tip()).number}`;
      case 'forks':
        return `${(await other.status(HOME)).forks}`;
      case 'witness': {
        const block = this.subject.base.number;
        return other.witness({ block, published: this.#notedRoots, server: HOME }).then(ok);
      }
      case 'outcome':
        return other.outcome(this.#savedAttempt).then(ok);
      case 'at_tip':
        return showValue((await other.at((await other.tip()).number).values(MAP, [key(first)]))[0]);
      case 'in':
        return showValue((await other.atProposal(this.#id(first)).values(MAP, [key(second)]))[0]);
      default:
        return this.#onClient(this.network.client, words);
    }
  }

  #onClient(client: Client, words: string[]): Promise<string> {
    const [call, first, second] = words;
    switch (call) {
      case 'commit_proposal':
        return client.commitProposal(this.#id(first)).then(ok);
      case 'publish_proposal':
        return client.publishProposal(this.#id(first)).then(ok);
      case 'fork_proposal':
        return client.fork({ proposal: this.#id(first) }).then(ok);
      case 'read_proposal':
        return client.atProposal(this.#id(first)).roots().then(ok);
      case 'proposal':
        return client.proposal(this.#id(first)).then(ok);
      case 'rewind':
        return client.rewind(Number(first), Number(second)).then(ok);
      default:
        return this.#onFork(words);
    }
  }

  #onFork([call, first, second]: string[]): Promise<string> {
    const { subject } = this;
    const isView = subject instanceof ExecutorView;
    const write = (tree: string, items: Field[] | [Field, Field][]) =>
      isView ? subject.trees.write(tree, items) : subject.write({ [tree]: items });
    const size = (roots: Roots) => roots[MAP]?.size ?? assert.fail();
    switch (call) {
      case 'put':
        return write(MAP, [[key(first), field(Number(second))]]).then(ok);
      case 'get':
        return isView
          ? subject.get(MAP, key(first)).then(showValue)
          : subject.values(MAP, [key(first)]).then(([value]) => showValue(value));
      case 'spend':
        return write('nullifiers', [field(1)]).then(ok);
      case 'spend_unasked':
        return Promise.resolve((subject as ExecutorView).insert('nullifiers', field(1))).then(ok);
      case 'keys_read':
        return Promise.resolve(
          `${Object.values((subject as ExecutorView).keysRead()).flat().length}`,
        );
      case 'load':
        return (subject as ExecutorView).load({ [MAP]: [key(first)] }).then(ok);
      case 'append': {
        const leaves = Array.from({ length: Number(second) }, (_, at) => field(at + 1));
        const writes = Array.from({ length: Number(first) }, () => write('notes', leaves));
        return Promise.all(writes).then(ok);
      }
      case 'size':
        return subject.roots().then((roots) => `${size(roots) - size(subject.base.trees)}`);
      case 'checkpoint':
      case 'revert':
      case 'keep':
      case 'publish':
      case 'commit':
        return Promise.resolve(subject[call]()).then(ok);
      case 'commit_noted':
        return subject.commit(undefined, this.#notedRoots).then(ok);
      case 'revert_to':
        return Promise.resolve((subject as ExecutorView).revertTo(Number(first))).then(ok);
      case 'branch':
        return Promise.resolve(this.#views.set(first, (subject as ExecutorView).branch())).then(ok);
      case 'seal':
        return subject
          .seal()
          .then(({ id }) => this.#proposals.set(first, id))
          .then(ok);
      default:
        return assert.fail(`no call is ${call}`);
    }
  }

  #id(name: string | undefined): string {
    return this.#proposals.get(name) ?? assert.fail(`no proposal is ${name}`);
  }

  /** A call that is not waited for is made in the same turn as the next. */
  async steps(lines: string[]): Promise<void> {
    for (const line of lines) {
      const [first, second, ...rest] = line.split(' ');
      if (second === '=') this.#waiting.set(first, this.#call(rest));
      else if (first === 'drop') void this.#call([`${second}`, ...rest]);
      else await this.#step(line);
    }
  }

  async #step(line: string): Promise<void> {
    const [left = '', result] = line.split(' -> ');
    const words = left.split(' ');
    const [first, second] = words;
    if (result === undefined) await this.#act(words);
    else if (first === 'until')
      await until(async () => (await this.#call(words.slice(1))) === result);
    else if (first === 'busy_until')
      while ((await this.#call(words.slice(1))) !== result) await this.#call(['size']);
    else if (first === 'past') {
      let given = second;
      while (given === second) given = await this.#call(words.slice(2));
      assert.equal(given, result, line);
    } else if (first === 'during') {
      for (let waited = 0; waited < Number(second); waited += 100) {
        assert.equal(await this.#call(words.slice(2)), result, line);
        await sleep(100);
      }
    } else if (first === 'within') {
      const late = sleep(Number(second), 'too late', { ref: false });
      assert.equal(await Promise.race([this.#call(words.slice(2)), late]), result, line);
    } else assert.equal(await (this.#waiting.get(left) ?? this.#call(words)), result, line);
  }

  async #act([step, ...rest]: string[]): Promise<unknown> {
    const { cluster, network, other } = this;
    const [home, count] = [other.servers[HOME - 1]?.address, Number(rest[0])];
    const commitBlock = async () => (await other.fork()).commit();
    switch (step) {
      case 'with':
      case 'needs':
        return;
      case 'blocks':
        for (let block = 0; block < count; block++) await commitBlock();
        return;
      case 'prune':
        await cluster.operate('admin', 'history', '1');
        for (const { id: server } of other.servers) {
          const base = other.at(this.subject.base.number, { server });
          await until(() => commitBlock().then(() => base.sizes().then(() => false, Boolean)));
        }
        return;
      case 'use':
        this.subject = this.#views.get(rest[0]) ?? assert.fail(`no view is ${rest[0]}`);
        return;
      case 'note_roots':
        this.#notedRoots = await this.subject.roots();
        return;
      case 'save_attempt':
        this.#savedAttempt = (this.subject as Fork).attempt;
        return;
      case 'open_false':
        this.subject = ExecutorView.at(network.client, {
          ...this.subject.base,
          metadata: Buffer.of(7),
        });
        return;
      case 'close':
        return void this.subject.close();
      case 'sleep':
        return sleep(count);
      case 'reset':
        return network.cutAtNextRequest(home);
      case 'mute':
        network.muted = home;
        network.loseReplies(home);
        return assert.rejects(network.client.status(HOME));
      case 'unmute':
        network.muted = undefined;
        return network.cut(home);
      case 'isolate':
        network.isolated = home;
        return network.loseRequests(home);
      case 'uplink':
        network.uplinkBytesPerMs = count / 1000;
        network.cut(home);
        return this.subject.roots();
      case 'drain':
        return forkwood('admin', 'drain', `${HOME}`, '--no-wait', '--cluster', cluster.configPath);
      case 'kill':
        return cluster.signal(HOME, 'SIGKILL');
      case 'kill_others':
        return Promise.all([1, 2].map((server) => cluster.signal(server, 'SIGKILL')));
      default:
        assert.fail(`no step is ${step}`);
    }
  }
}

async function runCase(kind: string, steps: string[]): Promise<void> {
  const setting = (name: string) => {
    const line = steps.find((step) => step.startsWith(`with ${name} `));
    return line === undefined ? undefined : Number(line.split(' ')[2]);
  };
  await using cluster = await LocalCluster.start();
  for (const name of ['lease_ms', 'pin_deadline_ms']) {
    const value = setting(name);
    if (value) await cluster.limit([1, 2, HOME], { [name]: value });
  }
  await using other = await cluster.connect({ retryMs: 30_000 });
  await using network = await Network.before(cluster, {
    prefer: other.servers[HOME - 1]?.address,
    livenessMs: setting('liveness_ms') ?? 10_000,
    retryMs: setting('retry_ms') ?? 30_000,
    resumeMs: setting('resume_ms') ?? 60_000,
  });
  const subject = await (kind === 'view'
    ? ExecutorView.open(network.client, { server: HOME })
    : network.client.fork({ server: HOME, replayable: kind === 'rebuilding' }));
  await new Run(cluster, network, other, subject).steps(steps);
}

export function runCasesOf(headings: string[], concurrency: number): void {
  const table = readFileSync(join(REPOSITORY, 'crates/client/tests/call-rules.txt'), 'utf8');
  const sections = table.split('\n\n# ').map((section) => section.split('\ncase '));
  describe(headings.join(', '), { concurrency }, () => {
    for (const heading of headings) {
      const [, ...cases] = sections.find(([it]) => it?.trim() === heading) ?? assert.fail(heading);
      for (const [head = '', ...steps] of cases.map((text) => text.trim().split(/\n */))) {
        const [named = '', title] = head.replace('plain view', 'plain rebuilding view').split(': ');
        if (LACKED.some((need) => steps.includes(`needs ${need}`))) continue;
        for (const kind of KINDS.filter((kind) => named.split(' ').includes(kind))) {
          test(`${kind}: ${title}`, () => runCase(kind, steps));
        }
      }
    }
  });
}
