// Those of the shared cases that mostly wait, all at once.

import { runCasesOf } from './support/call-rules.js';

runCasesOf(['Ends'], 6);
