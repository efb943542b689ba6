// No reply differs from that of Aztec's own server while the cluster is in trouble.
import { spawn } from 'node:child_process';
import fs from 'node:fs';
import { describe, test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import { random, recordings, replay } from './drivers.mjs';
import { Bed, FORKWOOD, forkwood } from './servers.mjs';

const drivers = [
  ['builder', replay(recordings.builder)],
  ['seed 10', random(10)],
];

describe('replies under faults', { concurrency: 4 }, () => {
  const faults = {
    killed: async (bed, server) => {
      await bed.on('cluster', 'up');
      bed.signal(server, 'SIGKILL');
    },
    'frozen for 3 s': (bed, server) => {
      bed.signal(server, 'SIGSTOP');
      bed.thawed = sleep(3000).then(() => bed.signal(server, 'SIGCONT'));
    },
    'made the leader': (bed, server) =>
      forkwood('admin', 'hand-over', server, '--cluster', `${bed.dir}/c/client.toml`),
  };
  for (const [fault, strike] of Object.entries(faults)) {
    for (const [name, drive] of drivers) {
      test(`${name}, while each server in turn is ${fault}`, async (context) => {
        const bed = Bed.for(context);
        const before = async (requests) => {
          const server = [100, 250, 400].indexOf(requests) + 1;
          if (server === 0) return;
          await bed.thawed;
          await strike(bed, server);
        };
        await bed.compare(drive, { before, cluster: await bed.cluster() });
        await bed.thawed;
      });
    }
  }

  test('random requests, while another client has taken all forks and leases run out', async (context) => {
    const bed = Bed.for(context);
    const cluster = await bed.cluster('--voters', 1);
    await bed.on('cluster', 'down');
    const config = `${bed.dir}/c/node-1/server.toml`;
    const limits = '[limits]\nforks = 32\nlease_ms = 4000\n';
    fs.writeFileSync(config, fs.readFileSync(config, 'utf8').replace('[limits]\n', limits));
    await bed.on('cluster', 'up');
    const before = async (requests) => {
      if (requests !== 100) return;
      const hog = spawn(FORKWOOD, ['run', '--cluster', cluster]);
      for (let name = 0; name < 40; name++) hog.stdin.write(`{"op": "fork", "name": "${name}"}\n`);
      for await (const answers of hog.stdout) if (answers.includes('overloaded')) break;
      hog.kill('SIGKILL');
    };
    await bed.compare(random(11), { before, cluster });
  });
});
