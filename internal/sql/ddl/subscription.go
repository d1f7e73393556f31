package ddl

import (
	"cmp"
	"maps"
	"slices"

	"github.com/sqlc-dev/oliphant/ast"

	"spate/internal/kv"
	"spate/internal/sql/catalog"
	"spate/internal/sql/parser"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/subscription"
	"spate/internal/sql/types"
)

// fixedSubscriptionOptions has the only value of each option that a dump may name. "" accepts any, because it affects no result.
var fixedSubscriptionOptions = map[string]string{
	"streaming": "", "synchronous_commit": "", "password_required": "", "binary": "",
	"two_phase": "false", "disable_on_error": "false", "run_as_owner": "false", "failover": "false", "origin": "any",
}

var creationOptionNames = []string{"connect", "enabled", "create_slot", "copy_data", "slot_name"}

// subscriptionOptions holds the options of a statement.
type subscriptionOptions struct {
	flags map[string]bool
	// slotName is nil unless it is given.
	slotName *string
}

// isOn returns defaultValue for an option that is not given.
func (o subscriptionOptions) isOn(name string, defaultValue bool) bool {
	value, isGiven := o.flags[name]
	return value || !isGiven && defaultValue
}

func parseSubscriptionOptions(nodes []*ast.Node, allowedNames ...string) (result subscriptionOptions, err error) {
	options, err := mapOptions(nodes)
	result.flags = map[string]bool{}
	for _, name := range slices.Sorted(maps.Keys(options)) {
		text := getOptionText(options[name])
		flag, flagErr := types.Bool.ParseText(text, nil)
		switch fixed, isFixed := fixedSubscriptionOptions[name]; {
		case isFixed && (fixed == "" || fixed == text || fixed == "false" && flagErr == nil && !flag.Bool()):
		case isFixed:
			return result, sqlerr.NewUnsupported("subscription parameter %s = %s", name, text)
		case !slices.Contains(allowedNames, name):
			return result, sqlerr.New(sqlerr.SyntaxError, `unrecognized subscription parameter: "%s"`, name)
		case name == "slot_name" && text == "none":
			result.slotName = new("")
		case name == "slot_name":
			result.slotName = &text
		case flagErr != nil:
			return result, sqlerr.New(sqlerr.SyntaxError, "%s requires a Boolean value", name)
		default:
			result.flags[name] = flag.Bool()
		}
	}
	return result, err
}

// mayChangeRemoteSlot reports whether statement can have an effect on a publisher, which no rollback undoes.
func mayChangeRemoteSlot(statement *ast.Node) bool {
	if creation := statement.GetCreateSubscriptionStmt(); creation != nil {
		options, err := parseSubscriptionOptions(creation.Options, creationOptionNames...)
		return err == nil && options.isOn("connect", true) && options.isOn("create_slot", true)
	}
	return statement.GetDropSubscriptionStmt() != nil
}

// getConnector refuses all but superusers, because a subscription connects from the compute nodes to any host.
func (c *change) getConnector() (*subscription.Connector, error) {
	if !c.access.IsSuperuser() {
		return nil, newDenial("must be superuser to create, alter or drop a subscription")
	} else if c.host.GetConnector() == nil {
		return nil, sqlerr.NewUnsupported("a subscription outside a cluster")
	}
	return c.host.GetConnector(), nil
}

func (c *change) usePublisher(target *catalog.Subscription, use func(*subscription.Publisher) error) error {
	connector, ctx := c.host.GetConnector(), c.host.GetContext()
	if err := connector.CheckCluster(ctx, target); err != nil {
		return err
	}
	publisher, err := connector.Connect(ctx, target, true)
	if err != nil {
		return err
	}
	defer publisher.Disconnect()
	return use(publisher)
}

func (c *change) storeSubscription(target *catalog.Subscription) error {
	if target.IsEnabled && target.SlotName == "" {
		return sqlerr.New(sqlerr.ObjectNotInPrerequisiteState, "an enabled subscription needs a slot name")
	} else if _, err := subscription.ParseConnection(target.Connection); err != nil {
		return err
	}
	data, err := catalog.Encode(target)
	if err != nil {
		return err
	}
	return c.writeObject(target, data)
}

func (c *change) createSubscription(statement *ast.CreateSubscriptionStmt) error {
	c.isAdditive, c.isAnnotation = true, true
	connector, err := c.getConnector()
	if err != nil {
		return err
	} else if c.schema.FindSubscription(statement.Subname) != nil {
		return sqlerr.New(sqlerr.DuplicateObject, `subscription "%s" already exists`, statement.Subname)
	}
	options, err := parseSubscriptionOptions(statement.Options, creationOptionNames...)
	connects := options.isOn("connect", true)
	if err != nil {
		return err
	} else if !connects && (options.flags["enabled"] || options.flags["create_slot"] || options.flags["copy_data"]) {
		return sqlerr.New(sqlerr.SyntaxError, "connect = false excludes enabled, create_slot and copy_data")
	}
	created := &catalog.Subscription{
		Header: catalog.Header{OID: c.allocateOIDs(1), Name: statement.Subname, Owner: c.access.Role.OID}, Database: c.schema.GetDatabase().OID,
		Connection: statement.Conninfo, Publications: parser.GetNames(statement.Publication),
		SlotName: *cmp.Or(options.slotName, &statement.Subname), IsEnabled: options.isOn("enabled", connects), MayShareSlot: !connects,
	}
	if created.SystemID, err = connector.ReadSystemID(c.host.GetContext()); err != nil {
		return err
	} else if err := c.storeSubscription(created); err != nil || !connects {
		return err
	}
	return c.usePublisher(created, func(publisher *subscription.Publisher) error {
		if err := c.refreshTables(created, publisher, options.isOn("copy_data", true)); err != nil || !options.isOn("create_slot", true) {
			return err
		}
		// No rollback drops the slot, so whatever else can fail precedes it.
		if err := c.host.GetTransaction().Confirm(c.host.GetContext()); err != nil {
			return err
		}
		return publisher.CreateSlot(c.host.GetContext())
	})
}

// refreshTables makes the tables of target those that are published now.
func (c *change) refreshTables(target *catalog.Subscription, publisher *subscription.Publisher, copiesData bool) error {
	ctx, txn := c.host.GetContext(), c.host.GetTransaction()
	published, err := publisher.ListTables(ctx)
	if err != nil {
		return err
	}
	unloggedNames, err := publisher.ListUnloggedTables(ctx)
	if err != nil {
		return err
	}
	for _, name := range unloggedNames {
		c.warnOfUnloggedTable(name)
	}
	previous, err := subscription.ListTables(ctx, txn, target.OID)
	isRemoved := map[types.OID]bool{}
	for _, state := range previous {
		isRemoved[state.Table] = true
	}
	for index := 0; err == nil && index < len(published); index++ {
		var local *catalog.Table
		if local, err = subscription.FindTarget(c.schema, published[index].Schema, published[index].Name); err == nil {
			_, err = subscription.FindColumns(local, published[index].Columns)
		}
		switch {
		case err != nil:
		case isRemoved[local.OID]:
			delete(isRemoved, local.OID)
		default:
			err = c.addSubscribedTable(target, local, copiesData)
		}
	}
	for _, state := range previous {
		if err == nil && isRemoved[state.Table] {
			err = subscription.DeleteRow(ctx, txn, target.OID, state.Table)
		}
	}
	return err
}

// addSubscribedTable refuses a second subscription for a table that either copies, because a copy that restarts deletes all rows.
func (c *change) addSubscribedTable(target *catalog.Subscription, local *catalog.Table, copiesData bool) error {
	ctx, txn := c.host.GetContext(), c.host.GetTransaction()
	for _, other := range catalog.List[*catalog.Subscription](c.schema) {
		if state, err := subscription.ReadTable(ctx, txn, other.OID, local.OID); err != nil {
			return err
		} else if state.Table != 0 && (copiesData || state.Phase != subscription.Ready) {
			return sqlerr.New(sqlerr.ObjectInUse, `table "%s" is part of subscription "%s", and cannot be shared during a copy`, local.Name, other.Name).
				WithHint("Use copy_data = false, once that subscription has copied the table.")
		}
	}
	if !copiesData {
		return subscription.WriteTable(ctx, txn, target.OID, subscription.TableState{Table: local.OID, Phase: subscription.Ready})
	}
	return cmp.Or(subscription.CheckEmpty(ctx, txn, local), subscription.WriteTable(ctx, txn, target.OID, subscription.TableState{Table: local.OID, Phase: subscription.Pending}))
}

// resolveSubscription returns a copy that the caller may modify.
func (c *change) resolveSubscription(name string) (*catalog.Subscription, error) {
	if _, err := c.getConnector(); err != nil {
		return nil, err
	} else if found := c.schema.FindSubscription(name); found != nil {
		return catalog.Clone(c.schema, found)
	}
	return nil, sqlerr.New(sqlerr.UndefinedObject, `subscription "%s" does not exist`, name)
}

// alterSubscription always raises the revision, which restarts the worker.
func (c *change) alterSubscription(statement *ast.AlterSubscriptionStmt) error {
	target, err := c.resolveSubscription(statement.Subname)
	if err != nil {
		return err
	}
	var options subscriptionOptions
	switch target.Revision++; statement.Kind {
	case ast.AlterSubscriptionType_ALTER_SUBSCRIPTION_CONNECTION:
		target.Connection = statement.Conninfo
	case ast.AlterSubscriptionType_ALTER_SUBSCRIPTION_ENABLED:
		options, err = parseSubscriptionOptions(statement.Options, "enabled")
		target.IsEnabled = options.flags["enabled"]
	case ast.AlterSubscriptionType_ALTER_SUBSCRIPTION_OPTIONS:
		if options, err = parseSubscriptionOptions(statement.Options, "slot_name"); err == nil && options.slotName != nil {
			target.SlotName = *options.slotName
			target.SystemID, err = c.host.GetConnector().ReadSystemID(c.host.GetContext())
		}
	case ast.AlterSubscriptionType_ALTER_SUBSCRIPTION_REFRESH:
		if options, err = parseSubscriptionOptions(statement.Options, "copy_data"); err == nil {
			err = c.usePublisher(target, func(publisher *subscription.Publisher) error {
				return c.refreshTables(target, publisher, options.isOn("copy_data", true))
			})
		}
	default:
		err = sqlerr.NewUnsupported("ALTER SUBSCRIPTION with SKIP, or with SET, ADD or DROP PUBLICATION,")
	}
	if err != nil {
		return err
	}
	return c.storeSubscription(target)
}

func (c *change) dropSubscription(statement *ast.DropSubscriptionStmt) error {
	ctx, txn := c.host.GetContext(), c.host.GetTransaction()
	target, err := c.resolveSubscription(statement.Subname)
	if err != nil {
		return c.skipMissing(statement.MissingOk, err)
	}
	if target.SlotName != "" {
		if err := c.dropSlot(target); slices.Contains([]sqlerr.Code{sqlerr.ConnectionFailure, sqlerr.ObjectInUse}, sqlerr.GetCode(err)) {
			return sqlerr.Convert(err).WithHint("To keep the publisher's slot, disable the subscription and run ALTER SUBSCRIPTION ... SET (slot_name = NONE) first.")
		} else if err != nil {
			return err
		}
	}
	tables, err := subscription.ListTables(ctx, txn, target.OID)
	for _, state := range append(tables, subscription.TableState{}) {
		if err == nil {
			err = subscription.DeleteRow(ctx, txn, target.OID, state.Table)
		}
	}
	if err != nil {
		return err
	}
	return c.writeObject(target, nil)
}

// dropSlot locks the progress of target, so that its worker cannot start another stream.
func (c *change) dropSlot(target *catalog.Subscription) error {
	ctx := c.host.GetContext()
	progress, err := subscription.ReadProgress(ctx, c.host.GetTransaction(), target.OID, kv.Exclusive)
	if err != nil {
		return err
	} else if target.MayShareSlot && progress.Position == 0 {
		c.sendWarning(sqlerr.Warning, `slot "%s" stays on the publisher, because subscription "%s" has neither created nor used it`, target.SlotName, target.Name)
		return nil
	}
	return c.usePublisher(target, func(publisher *subscription.Publisher) error {
		return publisher.DropSlot(ctx, progress.GetSender(target))
	})
}

// checkNoSubscription refuses to drop objects that include a subscription, whose slot would stay on its publisher.
func checkNoSubscription(objects []catalog.Object) error {
	for _, object := range objects {
		if _, isSubscription := object.(*catalog.Subscription); isSubscription {
			return sqlerr.New(sqlerr.ObjectInUse, `subscription "%s" must be dropped first`, object.GetHeader().Name)
		}
	}
	return nil
}
