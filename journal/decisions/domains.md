# A domain is a label on its base type

Subject: SQL language

A type of its own would need a case in every operator, cast, key encoding and wire format. A domain is instead a copy of its
base type with the field `Domain` set. Only coercion, which runs the constraints, and the catalog read that field.

`citext` could not be such a label, because equality, order and index keys differ from those of `text`. It is a built-in type
whose name resolves only after `CREATE EXTENSION`.

A dump restores with an empty search path, where PostgreSQL silently resolves `=` on `citext` to the operator of `text`. A
constraint or view would then restore without an error and compare case-sensitively. So definitions are printed with
`OPERATOR(public.=)`, which needs the binder, since stored expressions are SQL text.
