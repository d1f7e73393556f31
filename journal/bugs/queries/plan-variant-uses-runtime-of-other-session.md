# A plan variant of a routine used the runtime of another session

Found by generated SQL under the race detector. f32a0160 has the same code.

**Cause.** A statement in PL/pgSQL keeps the function that compiles it, so that any session can add a variant. That function parsed the text through the runtime of the first compilation, which by then served another statement.
It could charge that statement's memory, or fail on its cancellation.

**Fix.** It uses the runtime of the current compiler.

**Test.** `TestGeneratedClaims` and `TestGeneratedSQL` under `scripts/check-races`.
