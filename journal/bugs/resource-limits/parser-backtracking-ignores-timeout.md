# A 430-byte statement occupied a core for hours

Found by an independent tester (a model).

**Symptom.** 30 levels of `((SELECT ...) + 1)` or `substring(..., 1)` never finished parsing, on a node or a proxy. Neither a timeout nor termination
stopped it.

**Cause.** The grammar library reads a parenthesized query, `substring`, `overlay` and `json_object` on trial, and again if the trial fails. It takes
no context and remembers no result. The second pass also omits an invalid token, so `((SELECT 5 + 1x + 2) + 1)` gave 8.

**Fix.** A text with such a construct is divided into fragments by lookahead. Each subquery or call is parsed once, innermost first, and the text
around it gets a placeholder that needs no trial. The trees are then joined, with the locations of the original text. On the library's 48,000
test statements, most from PostgreSQL's regression suite, the result equals that of parsing them whole.

**Failed.** The first fix refused a statement with more than 1,048,576 repeated tokens, about 16 levels. That lowered the nesting limit, left
[20 s for flat statements](flat-statement-exceeds-backtracking-limit.md), and missed a syntax error within nested `1 + (VALUES (...))`.

**Rejected.** Memoizing the trials within the grammar needs a fork of 21,000 lines: its parser is an internal package, and 0.2.1 is its newest version.

**Cost.** One more pass over each statement. A fragment takes 15 to 50 µs. Parsing still cannot be canceled: at the limit of 524,288 tokens it takes
up to about 4 s on a busy machine.

**Test.** `TestNestedTrialsAreParsedOnce` and `TestFragmentsGiveTheTreeOfTheWholeText` in `sql/parser`.
