-- The benchmark's own bookkeeping: what was loaded, and which driver processes ran against it.
CREATE TABLE onsale_datasets (
    dataset_id bigint PRIMARY KEY,
    definition text NOT NULL
);

CREATE TABLE onsale_filled_shards (
    shard_index int PRIMARY KEY,
    shard_count int NOT NULL
);

CREATE TABLE onsale_runs (
    run_id int PRIMARY KEY
);
