package replication

import (
	"regexp"
	"slices"
	"strconv"
	"strings"

	"spate/internal/sql/pgcatalog"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

// The commands of a replication connection.
const (
	IdentifySystem   = "IDENTIFY_SYSTEM"
	CreateSlot       = "CREATE_REPLICATION_SLOT"
	DropSlot         = "DROP_REPLICATION_SLOT"
	StartReplication = "START_REPLICATION"
)

var unsupportedCommands = []string{"ALTER_REPLICATION_SLOT", "READ_REPLICATION_SLOT", "TIMELINE_HISTORY", "BASE_BACKUP", "UPLOAD_MANIFEST"}

// The values of Command.Snapshot.
const (
	ExportSnapshot = "export"
	UseSnapshot    = "use"
	NoSnapshot     = "nothing"
)

// maxCommandBytes bounds the text of a command, and so the number of its tokens.
const maxCommandBytes = 64 << 10

// Command is a parsed command. Each field is for the commands that have such a clause.
type Command struct {
	Name, Slot         string
	IsTemporary, Waits bool
	Snapshot           string
	Start              LSN
	Publications       []string
	IsBinary           bool
}

var (
	commandPattern = regexp.MustCompile(`^\s*([A-Z_]+)\b`)
	tokenPattern   = regexp.MustCompile(`"(?:[^"]|"")*"|'(?:[^']|'')*'|[^\s"'(),;]+|\S`)
)

// tokens is the unread part of a command.
type tokens []string

func (t *tokens) accept(keyword string) bool {
	isNext := len(*t) > 0 && (*t)[0] == keyword
	if isNext {
		*t = (*t)[1:]
	}
	return isNext
}

// readValue returns the next name, number or string, or "" if there is none.
func (t *tokens) readValue() string {
	if len(*t) == 0 || len((*t)[0]) == 1 && strings.ContainsAny((*t)[0], `"'(),;`) {
		return ""
	}
	token := (*t)[0]
	*t = (*t)[1:]
	if quote := token[:1]; quote == `"` || quote == `'` {
		return strings.ReplaceAll(token[1:len(token)-1], quote+quote, quote)
	}
	return strings.ToLower(token)
}

// readOptions calls apply for each option of an optional list in parentheses. An option without a value is "true".
func (t *tokens) readOptions(apply func(name, value string) error) error {
	for hasNext := t.accept("("); hasNext; {
		name, value, remainingCount := t.readValue(), "true", len(*t)
		if explicit := t.readValue(); len(*t) < remainingCount {
			value = explicit
		}
		if hasNext = t.accept(","); name == "" || !hasNext && !t.accept(")") {
			return newSyntaxError()
		} else if err := apply(name, value); err != nil {
			return err
		}
	}
	return nil
}

func newSyntaxError() error {
	return sqlerr.New(sqlerr.SyntaxError, "syntax error in replication command")
}

// ParseCommand returns nil if text is SQL.
func ParseCommand(text []byte) (command *Command, err error) {
	match := commandPattern.FindSubmatch(text)
	if match == nil {
		return nil, nil
	}
	command = &Command{Name: string(match[1]), Snapshot: ExportSnapshot}
	if slices.Contains(unsupportedCommands, command.Name) {
		return nil, sqlerr.NewUnsupported("%s", command.Name)
	} else if !slices.Contains([]string{IdentifySystem, CreateSlot, DropSlot, StartReplication}, command.Name) {
		return nil, nil
	} else if len(text) > maxCommandBytes {
		return nil, sqlerr.New(sqlerr.ProgramLimitExceeded, "replication command exceeds the limit of %d bytes", maxCommandBytes)
	} else if err := types.ValidateEncoding(string(text)); err != nil {
		return nil, err
	}
	rest := tokens(tokenPattern.FindAllString(string(text[len(match[0]):]), -1))
	switch command.Name {
	case CreateSlot:
		err = command.parseCreation(&rest)
	case DropSlot:
		command.Slot, command.Waits = rest.readValue(), rest.accept("WAIT")
	case StartReplication:
		err = command.parseStart(&rest)
	}
	if rest.accept(";"); err == nil && len(rest) > 0 {
		err = newSyntaxError()
	}
	return command, err
}

func (c *Command) parseCreation(rest *tokens) error {
	c.Slot, c.IsTemporary = rest.readValue(), rest.accept("TEMPORARY")
	if rest.accept("PHYSICAL") {
		return sqlerr.NewUnsupported("physical replication")
	} else if !rest.accept("LOGICAL") {
		return newSyntaxError()
	} else if err := pgcatalog.CheckOutputPlugin(rest.readValue()); err != nil {
		return err
	}
	switch {
	case rest.accept("USE_SNAPSHOT"):
		c.Snapshot = UseSnapshot
	case rest.accept("NOEXPORT_SNAPSHOT"):
		c.Snapshot = NoSnapshot
	case rest.accept("EXPORT_SNAPSHOT"):
	}
	if rest.accept("TWO_PHASE") {
		return sqlerr.NewUnsupported("option two_phase")
	}
	return rest.readOptions(func(name, value string) error {
		switch {
		case name == "snapshot" && (value == ExportSnapshot || value == UseSnapshot || value == NoSnapshot):
			c.Snapshot = value
			return nil
		case name == "two_phase":
			return requireOff(name, value)
		case name == "failover": // Every slot outlives every process.
			_, err := parseBool(value)
			return err
		}
		return newOptionError(name, value)
	})
}

func (c *Command) parseStart(rest *tokens) (err error) {
	if rest.accept("SLOT") {
		c.Slot = rest.readValue()
	}
	if c.Slot == "" || !rest.accept("LOGICAL") {
		return sqlerr.NewUnsupported("physical replication")
	} else if c.Start, err = pgcatalog.ParseLSN(rest.readValue()); err != nil {
		return err
	}
	hasVersion := false
	err = rest.readOptions(func(name, value string) error {
		hasVersion = hasVersion || name == "proto_version"
		return c.setPluginOption(name, value)
	})
	if err == nil && (!hasVersion || len(c.Publications) == 0) {
		return sqlerr.New(sqlerr.InvalidParameterValue, `options "proto_version" and "publication_names" are required`)
	}
	return err
}

func (c *Command) setPluginOption(name, value string) (err error) {
	switch name {
	case "proto_version": // Later versions only add messages for unfinished transactions.
		if version, err := strconv.Atoi(value); err != nil || version < 1 || version > 4 {
			return sqlerr.NewUnsupported("proto_version %s", value)
		}
	case "publication_names":
		for names, hasNext := tokens(tokenPattern.FindAllString(value, -1)), true; hasNext; {
			publication := names.readValue()
			if hasNext = names.accept(","); publication == "" || !hasNext && len(names) > 0 {
				return sqlerr.New(sqlerr.InvalidName, "invalid publication_names syntax")
			}
			c.Publications = append(c.Publications, publication)
		}
	case "binary":
		c.IsBinary, err = parseBool(value)
	case "two_phase":
		err = requireOff(name, value)
	case "origin":
		if !strings.EqualFold(value, "any") { // The logs do not mark the changes of a subscription.
			err = sqlerr.NewUnsupported("origin = %s", value)
		}
	case "messages", "streaming": // No transaction has messages, and each is sent after its commit.
	default:
		err = newOptionError(name, value)
	}
	return err
}

func newOptionError(name, value string) error {
	return sqlerr.New(sqlerr.InvalidParameterValue, `unrecognized option %s = "%s"`, name, value)
}

func parseBool(text string) (bool, error) {
	value, err := types.Bool.ParseText(text, nil)
	return err == nil && value.Bool(), err
}

func requireOff(name, value string) error {
	isOn, err := parseBool(value)
	if isOn {
		return sqlerr.NewUnsupported("option %s", name)
	}
	return err
}
