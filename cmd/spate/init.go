package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"spate/internal/cluster"
	"spate/internal/ops/datadir"
)

func newInitCommand() *cobra.Command {
	var directory datadir.Directory
	var store storeFlags
	var adminURL string
	var isAdopting, isMoved bool
	command := &cobra.Command{
		Use:   "init",
		Short: "Create a cluster's certificates, credentials and state",
		Long: `Create a cluster's certificates and credentials in the data directory, and with --store its state in
object storage. Copy the directory to every machine of the cluster. Existing credentials and state are kept.

The built-in store needs the credentials before it can hold the state: run init without --store, start
the storage nodes, then run it again with --store, --store-endpoint and --stand-in.

A cluster runs only at the location and with the credentials that it was created with. --adopt makes a
copy of its objects a separate cluster, or binds a stopped cluster to new credentials.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if isAdopting && store.URL == "" {
				return errors.New("--adopt needs the location of the copy as --store")
			}
			if err := directory.CheckStoreURL(store.URL); err != nil {
				return err
			}
			isCreated, err := directory.CreateCredentials()
			if isCreated {
				fmt.Fprintf(command.OutOrStdout(), "Created certificates and credentials in %s.\n", directory)
			}
			if err == nil && adminURL != "" {
				err = datadir.WriteFile(directory.Join(datadir.AdminURLFile), []byte(adminURL+"\n"))
			}
			if err != nil || store.URL == "" {
				return err
			}
			if err := directory.CheckStoreEndpoints(command.Context(), store.Store, isAdopting, isMoved); err != nil {
				return err
			}
			if isAdopting {
				return adoptCluster(command, directory, store.Store)
			}
			switch err := directory.InitializeStore(command.Context(), store.Store); {
			case errors.Is(err, cluster.ErrAlreadyInitialized):
				fmt.Fprintf(command.OutOrStdout(), "%s already holds a cluster; it is unchanged.\n", store.URL)
			case err != nil:
				return err
			default:
				fmt.Fprintf(command.OutOrStdout(), "Created a cluster in %s.\n", store.URL)
			}
			return directory.WriteStore(store.Store)
		},
	}
	registerDataDirectory(command, &directory)
	store.addFlags(command, "s3://bucket/prefix in which to create the cluster")
	command.Flags().StringVar(&adminURL, "admin-url", "", "URL of a proxy's --admin-listen, recorded as the default of later commands")
	command.Flags().BoolVar(&isAdopting, "adopt", false, "give the existing state in --store a new identity; no process may be using that store")
	registerStoreMoved(command, &isMoved)
	return command
}

func registerStoreMoved(command *cobra.Command, isMoved *bool) {
	command.Flags().BoolVar(isMoved, "store-moved", false, "accept --store-endpoint although the recorded endpoints do not respond; it must not be a copy")
}

func adoptCluster(command *cobra.Command, directory datadir.Directory, store datadir.Store) error {
	client, err := directory.OpenStore(command.Context(), store)
	if err != nil {
		return err
	}
	if err := directory.CheckSingleStore(command.Context(), store); err != nil {
		return err
	}
	if err := directory.AdoptStore(command.Context(), client, store); err != nil {
		return err
	}
	fmt.Fprintf(command.OutOrStdout(), "%s is now a separate cluster with the credentials in %s.\n", store.URL, directory)
	return directory.WriteStore(store)
}
