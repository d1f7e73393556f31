package subscriber

import (
	"cmp"

	"spate/internal/kv"
	"spate/internal/protocol/pgoutput"
	"spate/internal/sql/catalog"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/subscription"
	"spate/internal/sql/table"
	"spate/internal/sql/types"
)

// As in PostgreSQL, the owner of a subscription must be able to log in and to act as the owner of each table, which needs the
// privilege for each change. The transaction depends on those roles, so it cannot commit after a revocation.

// checkAuthority reads the row of the subscription, so that the transaction cannot commit after the start of a later generation.
func (w *worker) checkAuthority(host table.Host) error {
	stored, err := subscription.ReadProgress(host.GetContext(), host.GetTransaction(), w.subscription.OID, kv.Snapshot)
	if err != nil {
		return err
	} else if stored.Generation != w.progress.Generation {
		return errSuperseded
	}
	schema, err := host.LoadCatalog()
	if err != nil {
		return err
	}
	if owner := useOwner(host, schema, schema.GetObject(w.subscription.OID)); !owner.Role.CanLogin {
		return sqlerr.New(sqlerr.InvalidAuthorizationSpecification, `role "%s", which owns the subscription, is not permitted to log in`, owner.Role.Name)
	}
	return nil
}

func useOwner(host table.Host, schema *catalog.Catalog, object catalog.Object) *catalog.Access {
	access := schema.GetAccess(catalog.GetOwner(object))
	host.GetTransaction().UseCatalog(access.Dependencies)
	host.GetTransaction().UseCatalog(access.SetRoleDependencies)
	return access
}

// writeTable is writeTarget for changes that need all of privileges.
func (w *worker) writeTable(host table.Host, oid types.OID, privileges catalog.Privileges, columnNames []string, write func(*target) error) error {
	schema, err := host.LoadCatalog()
	if err != nil {
		return err
	}
	if local := schema.GetTable(oid); local != nil {
		owner, tableOwner := useOwner(host, schema, schema.GetObject(w.subscription.OID)), useOwner(host, schema, local)
		if !owner.CanSetRole(tableOwner.Role.OID) {
			return sqlerr.New(sqlerr.InsufficientPrivilege, `role "%s", which owns the subscription, cannot SET ROLE to "%s", which owns table "%s"`,
				owner.Role.Name, tableOwner.Role.Name, local.Name)
		}
		for _, privilege := range []catalog.Privileges{catalog.Insert, catalog.Update, catalog.Delete, catalog.Truncate} {
			if privileges&privilege != 0 {
				err = cmp.Or(err, tableOwner.Check(local, privilege))
			}
		}
		if err = cmp.Or(err, tableOwner.CheckRowSecurity(local)); err != nil {
			return err
		}
	}
	return writeTarget(host, oid, columnNames, write)
}

var requiredPrivileges = map[byte]catalog.Privileges{pgoutput.Insert: catalog.Insert, pgoutput.Update: catalog.Update, pgoutput.Delete: catalog.Delete}

func listRequiredPrivileges(messages []pgoutput.Message) (privileges catalog.Privileges) {
	for index := range messages {
		privileges |= requiredPrivileges[messages[index].Kind]
	}
	return privileges
}
