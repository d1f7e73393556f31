# Database names, the stand-in's TLS and the password

Subject: Operations

## Database names

Every name reached the same data, and `current_database()` repeated the client's choice. A test suite that guards itself by that name truncated
production. A name chosen at `spate init` would have kept old connection strings working, but every process would need it before the first
login, and a stored cluster does not record which names were in use. The database is `spate`, and the upgrade step is one edit of the URL. The
name is checked after the password, as in PostgreSQL, so it cannot be probed.

## TLS of the stand-in

Rows and password verifiers crossed the network in clear text. The listener now decides: off loopback it serves only HTTPS, with the node
certificate. Refusing recorded `http://` endpoints would have stopped every existing cluster at the upgrade, so the client changes the scheme of
any endpoint that is not on loopback. Sniffing the first byte to serve both would have kept the leak for a misconfigured client.

The cost was underestimated: the old S3 client opened connections without a bound, and with TLS a burst of cold reads became a storm of
handshakes ([get-cost](get-cost.md)).

## The password

`psql "$(cat dsn)"` showed it to every local user in the process list. A `passfile` parameter would have changed the form of `dsn`, which drivers
without libpq read. A libpq service file needs no argument but its name.
