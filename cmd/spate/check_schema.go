package main

import (
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"spate/internal/ops/schemacheck"
)

func newCheckSchemaCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "check-schema FILE",
		Short: "List what Spate would refuse in a dump of PostgreSQL",
		Long: `List the constructs of a plain SQL dump that Spate would refuse, in routine bodies too.

It restores the schema in memory and needs no cluster. It skips rows and the texts that EXECUTE builds.`,
		Example: "  pg_dump --schema-only --file=schema.sql shop && spate check-schema schema.sql",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			dump, err := os.Open(args[0])
			if err != nil {
				return err
			}
			defer dump.Close()
			problems, err := schemacheck.Check(command.Context(), dump)
			if err != nil {
				return err
			}
			refusalCount := 0
			for _, problem := range problems {
				fmt.Println(problem)
				if problem.IsRefusal() {
					refusalCount++
				}
			}
			switch {
			case refusalCount > 0:
				return fmt.Errorf("%s has constructs that would be refused (%d); replace them before restoring", args[0], refusalCount)
			case len(problems) > 0:
				fmt.Println("Spate accepts the rest of this schema.")
			default:
				fmt.Println("Spate accepts this schema.")
			}
			return nil
		},
	}
}
