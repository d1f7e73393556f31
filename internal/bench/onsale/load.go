package onsale

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"spate/internal/bench/pgclient"
)

var errNoDataset = errors.New("the database has no on-sale data set: run the load step first")

// Load is Create followed by Fill.
func Load(ctx context.Context, config Config) (*Dataset, error) {
	if err := Create(ctx, config); err != nil {
		return nil, err
	}
	return Fill(ctx, config)
}

// Create plans a data set for the run that config describes, and creates its tables, functions and
// partitions. It replaces the tables and the history of an earlier data set, and no other table.
func Create(ctx context.Context, config Config) error {
	if err := config.Validate(); err != nil {
		return err
	}
	dataset, err := planDataset(config)
	if err != nil {
		return err
	}
	endpoints := config.Endpoints
	if err := createSchema(ctx, endpoints, dataset); err != nil {
		return err
	}
	if err := removeHistory(config.HistoryDirectory); err != nil {
		return err
	}
	if err := endpoints.SplitTable(ctx, "shows", int(dataset.ShowCount()), config.Sizes.PartitionCount-dataset.CustomerPartitionCount); err != nil {
		return err
	}
	if err := endpoints.SplitTable(ctx, "customers", int(dataset.Customers), dataset.CustomerPartitionCount); err != nil {
		return err
	}
	if err := endpoints.RunTasks(ctx, config.Parallelism, newLoader(dataset, config).planShows()...); err != nil {
		return err
	}
	definition, err := json.Marshal(dataset)
	if err != nil {
		return err
	}
	return endpoints.RunTasks(ctx, 1, func(conn *pgclient.Conn, _ bool) error {
		if dataset.isORM() {
			if err := conn.Bind(ormSkipLoadedIDs).Int8(int64(dataset.Customers)).Exec(); err != nil {
				return err
			}
		}
		return conn.Bind(insertDataset).Int8(dataset.ID).Text(string(definition)).Exec()
	})
}

// Fill loads the rows of the data set that Create planned, or the part of them that belongs to the
// shard of config.Driver.
func Fill(ctx context.Context, config Config) (*Dataset, error) {
	if err := config.Validate(); err != nil {
		return nil, err
	}
	endpoints, shardIndex, shardCount := config.Endpoints, config.Driver.ShardIndex, max(config.Driver.ShardCount, 1)
	dataset, err := readDefinition(ctx, endpoints)
	if err != nil {
		return nil, err
	}
	if err := endpoints.RunTasks(ctx, config.Parallelism, newLoader(dataset, config).planShard(shardIndex, shardCount)...); err != nil {
		return nil, err
	}
	if err := endpoints.RunScript(ctx, library.GetStatement("vacuum").SQL); err != nil {
		return nil, err
	}
	return dataset, endpoints.RunTasks(ctx, 1, func(conn *pgclient.Conn, _ bool) error {
		return conn.Bind(insertFilledShard).Int4(int32(shardIndex)).Int4(int32(shardCount)).Exec()
	})
}

// readDataset returns the definition of a data set whose shards have all been filled.
func readDataset(ctx context.Context, endpoints *pgclient.Endpoints) (*Dataset, error) {
	dataset, err := readDefinition(ctx, endpoints)
	if err != nil {
		return nil, err
	}
	var filledCount, shardCount int
	err = endpoints.RunTasks(ctx, 1, func(conn *pgclient.Conn, _ bool) (err error) {
		filledCount, err = conn.Bind(scanFilledShards).Query(func(row *pgclient.Row) { shardCount = max(shardCount, int(row.Int4(0))) })
		return err
	})
	if err == nil && filledCount < max(shardCount, 1) {
		err = fmt.Errorf("the data set is incomplete: %d of %d shards have finished the fill step", filledCount, max(shardCount, 1))
	}
	return dataset, err
}

// readDefinition returns the definition that Create stored.
func readDefinition(ctx context.Context, endpoints *pgclient.Endpoints) (*Dataset, error) {
	var definition string
	err := endpoints.RunTasks(ctx, 1, func(conn *pgclient.Conn, _ bool) error {
		_, err := conn.Bind(getDataset).Query(func(row *pgclient.Row) { definition = string(row.Bytes(0)) })
		return err
	})
	if pgclient.GetSQLState(err) == pgclient.UndefinedTable || err == nil && definition == "" {
		return nil, errNoDataset
	}
	if err != nil {
		return nil, err
	}
	dataset := &Dataset{}
	if err := json.Unmarshal([]byte(definition), dataset); err != nil {
		return nil, fmt.Errorf("decode onsale_datasets.definition: %w", err)
	}
	return dataset, nil
}
