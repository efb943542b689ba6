// The socket under a connection: mutual TLS, or plain TCP.

import { BlockList, connect as connectTcp, isIP, type Socket } from 'node:net';
import { Duplex } from 'node:stream';
import { checkServerIdentity, connect as connectTls, createSecureContext } from 'node:tls';
import type { Settings } from '../config.js';
import { ForkwoodError } from '../errors.js';
import { Unreachable } from './failure.js';
import { lookup } from './names.js';

const LOOPBACK = new BlockList();
LOOPBACK.addSubnet('127.0.0.0', 8);
LOOPBACK.addAddress('::1', 'ipv6');

/** Refuses settings that no dial could use. Many would first be needed when a server fails. */
export function checkMayDial({ servers, via, tls }: Settings): void {
  for (const address of [...servers, ...Object.values(via)]) hostAndPort(address);
  try {
    if (tls) createSecureContext({ ...tls });
  } catch (error) {
    throw new ForkwoodError('invalid_argument', `unusable \`tls\`: ${(error as Error).message}`);
  }
}

export function isDialledByName(address: string, { via }: Settings): boolean {
  return !isIP(hostAndPort(via[address] ?? address).host);
}

/** Its failure is no server's word, and must not pass for a verdict. */
export function openSocket(address: string, { tls, via }: Settings): Socket {
  try {
    const dialled = { ...hostAndPort(via[address] ?? address), lookup };
    if (!tls) return connectTcp(dialled);
    const name = hostAndPort(address).host;
    return connectTls({
      ...dialled,
      ...tls,
      minVersion: 'TLSv1.3',
      ALPNProtocols: ['h2'],
      // Stated, so that no environment variable can switch it off.
      rejectUnauthorized: true,
      servername: isIP(name) ? '' : name,
      checkServerIdentity: (_, certificate) => checkServerIdentity(name, certificate),
    });
  } catch (error) {
    throw new Unreachable('not_sent', `${address} cannot be dialled: ${(error as Error).message}`);
  }
}

/**
 * Counts below TLS, where `bytesRead` moves only with each whole record of up to 16 KiB. Node.js has
 * no public way to a TLS socket's own TCP handle.
 */
export function bytesReceived(socket: Socket): number {
  const { _handle } = socket as { _handle?: { _parent?: { bytesRead?: number } } };
  return _handle?._parent?.bytesRead ?? socket.bytesRead;
}

export function hostAndPort(address: string): { host: string; port: number } {
  const url = URL.canParse(`grpc://${address}`) ? new URL(`grpc://${address}`) : undefined;
  if (!url?.port) throw new ForkwoodError('invalid_argument', `"${address}" is not host:port`);
  return { host: url.hostname.replace(/^\[|\]$/g, ''), port: Number(url.port) };
}

export function isLoopback({ remoteAddress = '' }: Socket): boolean {
  const family = isIP(remoteAddress);
  return family !== 0 && LOOPBACK.check(remoteAddress, family === 6 ? 'ipv6' : 'ipv4');
}

/**
 * Hides a socket's native handle from `node:http2`. With the handle, a connection that breaks
 * while data flows both ways can make Node.js 20 deliver a frame twice, or crash the process.
 * The socket's errors and end are not passed on: its owner watches for those.
 */
export function shielded(socket: Socket): Duplex {
  const shield = new Duplex({
    read: () => socket.resume(),
    writev: (chunks, done) =>
      socket.write(Buffer.concat(chunks.map(({ chunk }) => chunk)), () => done()),
  });
  socket.on('data', (chunk) => shield.push(chunk) || socket.pause());
  return shield;
}
