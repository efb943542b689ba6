// Compiles `addon/` for this machine, and puts it where `src/addon.ts` looks for it.

import { execFileSync } from 'node:child_process';
import { copyFileSync, mkdirSync, renameSync } from 'node:fs';
import { join, resolve } from 'node:path';

const target = join(resolve(process.env.CARGO_TARGET_DIR ?? '../../target'), 'addon');
const options = ['--release', '--manifest-path', 'addon/Cargo.toml', '--target-dir', target];
execFileSync('cargo', ['build', '--quiet', ...options], { stdio: 'inherit' });

const library = `libforkwood_node.${process.platform === 'darwin' ? 'dylib' : 'so'}`;
const addon = `dist/addons/${process.platform}-${process.arch}.node`;
mkdirSync('dist/addons', { recursive: true });
// A running process has the old file mapped, so that must be replaced and not overwritten.
copyFileSync(join(target, 'release', library), `${addon}.new`);
renameSync(`${addon}.new`, addon);
