# TypeScript: a large write on a slow link was sent again without end

**Found by** the first run of `call-rules.txt` on the TypeScript client.

**How it showed.** "a write that its link is too slow for fails" never ended.

**Cause.** [slow-upload-never-ends](slow-upload-never-ends.md) was fixed only in Rust.

**Fix.** The same bound on resumes that bring no answer.

**Test.** That case, in `call-rules-ends.test.ts`.

**Cost.** Such a write fails after about a minute.

**Where the clients differ.** A TypeScript call cannot be cancelled, and its refusal counts as heard once its promise has rejected. Cases that depend on either say so in a `needs` line. Those about hearing have a twin in which the calls are made at once, and both clients run that.
