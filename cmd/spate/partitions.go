package main

import (
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"spate/internal/ops/admin"
)

func newPartitionsCommand() *cobra.Command {
	command := &cobra.Command{Use: "partitions", Short: "List, move, split and merge partitions"}
	command.AddCommand(newListCommand(), newSplitCommand(),
		newChangeCommand(&cobra.Command{Use: "move PARTITION NODE", Short: "Move a partition to a compute node", Args: cobra.ExactArgs(2)}, &admin.Command{}),
		newChangeCommand(&cobra.Command{Use: "merge PARTITION", Short: "Merge a partition with the next one", Args: cobra.ExactArgs(1)}, &admin.Command{}),
	)
	return command
}

func newListCommand() *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "List the partitions in key order", Args: cobra.NoArgs}
	isJSON := command.Flags().Bool("json", false, "print one JSON array")
	return newAdminCommand(command, func(client *admin.Client, _ []string) error {
		partitions, err := client.ListPartitions(command.Context())
		if err != nil {
			return err
		} else if *isJSON {
			return writeJSON(command.OutOrStdout(), partitions)
		}
		table := newTable(command.OutOrStdout(), "ID\tSTART\tEND\tOWNER\tLOAD\tDATA\tPINNED\tTABLES")
		for _, p := range partitions {
			fmt.Fprintf(table, "%d\t%s\t%s\t%s\t%.3f\t%s\t%t\t%s\n", p.ID, p.Start, p.End, p.Owner, p.Load, humanize.IBytes(uint64(p.SizeBytes)), p.IsPinned, escapeUnprintable(strings.Join(p.Tables, ", ")))
		}
		return table.Flush()
	})
}

// escapeUnprintable writes the control characters and invalid bytes of text as Go escapes, so that a name cannot add or erase lines.
func escapeUnprintable(text string) string {
	quoted := strconv.QuoteToGraphic(text)
	return strings.ReplaceAll(quoted[1:len(quoted)-1], `\"`, `"`)
}

func newSplitCommand() *cobra.Command {
	request := &admin.Command{}
	command := &cobra.Command{
		Use: "split [PARTITION]", Short: "Split a partition evenly by size, or at given keys",
		Args: func(command *cobra.Command, arguments []string) error {
			if (len(arguments) == 0) == (len(request.Routes) == 0) {
				return errors.New("pass either a partition ID or --at")
			}
			return cobra.MaximumNArgs(1)(command, arguments)
		},
	}
	command.Flags().Uint32Var(&request.SubrangeCount, "pieces", 2, "number of subranges")
	command.Flags().StringArrayVar(&request.Routes, "at", nil, "boundary, written as in the START column of the list; may be repeated")
	return newChangeCommand(command, request)
}

// newChangeCommand completes a command whose arguments are a partition ID and then a node ID.
func newChangeCommand(command *cobra.Command, request *admin.Command) *cobra.Command {
	return newAdminCommand(command, func(client *admin.Client, arguments []string) (err error) {
		for index, argument := range arguments {
			if *[]*uint64{&request.Partition, &request.Node}[index], err = strconv.ParseUint(argument, 10, 64); err != nil {
				return fmt.Errorf("%q is not an ID; see `spate partitions list` and `spate status`", argument)
			}
		}
		return client.Run(command.Context(), command.Name(), *request)
	})
}
