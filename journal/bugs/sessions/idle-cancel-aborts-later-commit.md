# A cancellation of an idle session failed its next FETCH or COMMIT

Found by an independent tester (a model).

**Symptom.** With a large open cursor, a cancellation while idle gave a later statement `57014`.

**Cause.** Only a new request cleared the cancellation, and a continuation is none.

**Fix.** A cancellation stays pending until an error is reported, or until the client sends a message after everything else has
run. It and a termination are checked before each statement and request.

**Cost.** None.

**Test.** `TestIdleSessionWithCursorIgnoresCancellation` in `internal/proxy`.
