// The cases that the Rust client's tests run too.

import { runCasesOf } from './support/call-rules.js';

runCasesOf(['Order', 'Knowledge', 'Attempts', 'Publishing', 'Branches'], 4);
