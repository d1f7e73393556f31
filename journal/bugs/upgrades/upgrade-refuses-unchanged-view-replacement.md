# CREATE OR REPLACE VIEW refused the text of an old view

Found by an independent tester (a model).

**Symptom.** A repeatable migration got 42P16 for a view with `NULLIF` of a domain. It was a regression before the release of 0.6.0.

**Cause.** The stored column had the type of the [old rules](../../decisions/binding-versions.md), and the replacement that of the new ones.

**Fix.** An old view whose own text would change its types is kept as it is. With another text, the view [keeps the old rules if its types need them](upgrade-refuses-column-added-to-old-view.md).

**Cost.** Only `DROP VIEW` gives such a view the new types.

**Test.** `TestOldViewCanBeReplacedByItsOwnQuery` and `TestOldViewKeepsBaseTypeOfComputedDomainColumn` in `internal/sql`.
