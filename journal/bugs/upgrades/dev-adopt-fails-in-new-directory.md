# `spate dev --adopt` cannot adopt a copy into a new directory

Found by an independent tester (a model). The command exited with the advice to use `--adopt`. The documented steps for lost credentials
also timed out on the built-in store.

## Cause

Without `store.json`, `spate dev` initialized the store, which checks the identity of existing state, before it adopted that state.

## Fix

With `--adopt`, initialization accepts foreign state. The steps for lost credentials say when to start the storage nodes.

`TestDevAdoptsWithoutRecordedStore` shows it.
