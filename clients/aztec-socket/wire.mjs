// Frames and messages of the wsdb socket, for both ends and both framings.

import { spawn } from 'node:child_process';
import net from 'node:net';
import { setTimeout as sleep } from 'node:timers/promises';
import { Packr } from 'msgpackr';

const packr = new Packr({ useRecords: false, variableMapSize: true, int64AsType: 'auto' });
export const pack = (value) => Buffer.from(packr.pack(value));
export const unpack = (bytes) => packr.unpack(bytes);

export function onFrames(socket, take) {
  let held = Buffer.alloc(0);
  socket.on('data', (chunk) => {
    held = held.length ? Buffer.concat([held, chunk]) : chunk;
    while (held.length >= 4 && held.length >= 4 + held.readUInt32LE(0)) {
      const end = 4 + held.readUInt32LE(0);
      const body = held.subarray(4, end);
      held = held.subarray(end);
      take(body);
    }
  });
}

export function frame(...parts) {
  const out = Buffer.concat([Buffer.alloc(4), ...parts]);
  out.writeUInt32LE(out.length - 4);
  return out;
}

/** Serves `answer(bytes) -> Promise<bytes>`. With no request ids, replies keep the requests' order. */
export function serve(path, answer) {
  return net
    .createServer((socket) => {
      let idBytes,
        last = Promise.resolve();
      socket.on('error', () => {});
      onFrames(socket, (body) => {
        idBytes ??=
          body[0] === 0x91 &&
          body[1] === 0x92 &&
          /^.?(Wsdb|Cdb)/s.test(body.toString('latin1', 3, 8))
            ? 0
            : 8;
        const reply = answer(body.subarray(idBytes));
        const send = async () => void socket.write(frame(body.subarray(0, idBytes), await reply));
        if (idBytes) void send();
        else last = last.then(send);
      });
    })
    .listen(path);
}

/** Starts a server as Aztec does, and connects to it. */
export async function start(binary, path, args, { env = {}, ids = false } = {}) {
  const child = spawn(binary, ['msgpack', 'run', '--input', path, ...args], {
    stdio: ['ignore', 'ignore', 'pipe'],
    env: { ...process.env, ...env },
  });
  let log = '';
  child.stderr.on('data', (text) => {
    log += text;
  });
  const exited = new Promise((done) => child.on('exit', done));
  let socket;
  for (let tries = 0; !socket; tries++) {
    if (tries > 1000 || child.exitCode !== null) {
      child.kill();
      throw new Error(`${binary} did not listen: ${log}`);
    }
    socket = await new Promise((done) => {
      const attempt = net.connect(path, () => done(attempt)).on('error', () => done());
    });
    if (!socket) await sleep(10);
  }
  socket.on('error', () => {});
  const waiting = new Map();
  let sent = 0n,
    received = 0n;
  onFrames(socket, (body) => {
    const id = ids ? body.readBigUInt64LE(0) : ++received;
    waiting.get(id).resolve(body.subarray(ids ? 8 : 0));
    waiting.delete(id);
  });
  socket.on('close', () => {
    for (const call of waiting.values()) call.reject(new Error(`socket closed: ${log}`));
  });
  const raw = (bytes) =>
    new Promise((resolve, reject) => {
      waiting.set(++sent, { resolve, reject });
      const id = Buffer.alloc(ids ? 8 : 0);
      if (ids) id.writeBigUInt64LE(sent);
      socket.write(frame(id, bytes));
    });
  const call = async (name, fields = {}) => {
    const [kind, body] = unpack(await raw(pack([[`Wsdb${name}`, fields]])));
    if (kind === 'WsdbErrorResponse') throw new Error(body.message);
    return body;
  };
  const stop = () => {
    socket.destroy();
    child.kill();
    return exited;
  };
  return { raw, call, path, log: () => log, stop };
}
