# Privileges are checked at compilation, in a namespace per role

Subject: Catalog and schema

## Problem

A call of `hold_seats` runs about ten cached statements in 9 µs. A check for each relation of each statement would show in
that figure, and a check only at first use lets a second role run the first one's plan.

## Options

| Option | Drawback |
|---|---|
| A list of required privileges per plan, checked at each execution, as in PostgreSQL | Map look-ups for every statement of every routine. Not built. |
| Remember in each plan the last role that passed | A shared write when two roles alternate. Not built. |
| Make the role part of the namespace, which already holds the catalog version and the search path | One plan per role |

## Decision

The last. Every cache of plans, in the engine and in PL/pgSQL, already compares namespaces, so none needed a new rule. A missing
privilege is stored in the program and raised when it starts, because PostgreSQL lets such a statement be prepared, or stored in
a view. The cost per execution is one comparison with nil.

Defaults, checks and index expressions are compiled once for all roles. So `nextval` and routines with explicit grants also check
at run time. That covers constant folding too, which would otherwise run a forbidden function during compilation.

Each role is a catalog object of its own. With one object for all, creating a user would abort every open transaction.
A session keeps the OID of its role, so a new role with the same name gives it nothing.

The proxy has no catalog. It asks a node for the verifier at each login, and sends `SET ROLE` to a node. A cache of verifiers would
save a storage round per connection, and accept a changed password for a while.

## Cost

`go test ./internal/sql -run '^$' -bench 'OnSale/(Hold|Availability)'`, medians on 12 cores of a loaded machine. Runs of one
binary differ by up to 30%, more than any pair below. Allocations are unchanged.

| Statement | Before roles, after (3 runs) | Superuser, role with grants (5 runs) |
|---|---|---|
| `hold_seats` | 6.9 µs, 6.5 µs | 7.0 µs, 6.6 µs |
| Read by key | 0.38 µs, 0.47 µs | 0.47 µs, 0.41 µs |
