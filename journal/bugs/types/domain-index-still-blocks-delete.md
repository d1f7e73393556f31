# Other errors of a stricter domain still blocked a deletion

Found by an independent tester (a model). `DELETE` still failed after a new domain check that raises, such as `VALUE::int > 0`, and after `SET NOT NULL` if an
indexed routine returns the domain.

**Cause.** The old key was computed again without the constraints only after 23514 and 23502.

**Fix, test and what remains** are in [the first find](index-on-domain-blocks-delete.md).
