"""A builder's uplink carries 180 KB/s behind a modem's queue, and loses nothing. No server has a fault.

Each of six blocks of 8,000 slots (515 KB) must be uploaded about once. With --control the link is as slow, and has hardly any queue.
With --python the client is Python's, at 130 KB/s. FORKWOOD_TS may also name the package of f2ffe7c2, which passes."""

from bed import *

cluster = started(Cluster(voters=3))
is_python, BLOCKS, BYTES = "--python" in sys.argv, 6, 515_000
uplink = Uplink(cluster, 130_000 if is_python else 180_000, 4096 if IS_CONTROL else 1_000_000)
config, began = cluster.client_with("", uplink.via), now()
if is_python:
    import forkwood

    client = forkwood.connect(config)
    for _ in range(BLOCKS):
        with client.replayable_fork() as fork:
            fork.write({"public_data": {random.getrandbits(250): random.getrandbits(250) for _ in range(8000)}})
            print("block", fork.commit().number, "rebuilds", fork.rebuilds)
else:
    program = """
    const { Client, ExecutorView } = await import(`${process.env.FORKWOOD_TS}/dist/src/index.js`);
    const { randomBytes } = await import('node:crypto');
    const [client, fresh] = [await Client.connect(process.argv[1]), () => randomBytes(32).fill(1, 0, 1)];
    for (let block = 0; block < process.argv[2]; block++) {
      const [began, view] = [Date.now(), await ExecutorView.open(client, {})];
      for (let slot = 0; slot < 8000; slot++) view.put('public_data', fresh(), fresh());
      console.log('block', (await view.commit()).number, 'in', Date.now() - began, 'ms');
    }
    process.exit(0);"""
    subprocess.run(["node", "--input-type=module", "-e", program, config, str(BLOCKS)], timeout=110, check=True)
times = uplink.sent / BLOCKS / BYTES
print(f"{now() - began:.0f} s, and {times:.2f} times the blocks' bytes")
finish(["it gave sound servers up, and uploaded its blocks again"] if times > 1.25 else [])
