export { AztecFork } from './fork.js';
export { ForkwoodWorldState } from './world-state.js';
