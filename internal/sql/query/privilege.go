package query

import (
	"errors"
	"strings"

	"github.com/sqlc-dev/oliphant/ast"

	"spate/internal/sql/builtin"
	"spate/internal/sql/catalog"
	"spate/internal/sql/exec"
	"spate/internal/sql/failure"
	"spate/internal/sql/parser"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

// Privileges are checked when a statement is compiled. The current role is part of a namespace, so no program
// runs for another role or after a change of the catalog.

const roleSetting = "role"

// resolveAccess returns the access of the current role in version.
func (r *Runtime) resolveAccess(version *catalog.Catalog) (*catalog.Access, error) {
	if r.definer != 0 {
		return version.GetAccess(r.definer), nil
	}
	name, oid := catalog.ParseRoleSetting(r.session.GetRoleSetting())
	if version.IsRoleSettingOutdated(r.session.GetRoleSetting()) {
		return nil, sqlerr.New(sqlerr.InvalidParameterValue, `role "%s" was replaced by a restore`, name).WithHint("Run RESET ROLE.")
	}
	return r.resolveRoleSetting(version, name, oid)
}

// resolveRoleSetting finds the role by name only if oid is 0.
func (r *Runtime) resolveRoleSetting(version *catalog.Catalog, name string, oid types.OID) (*catalog.Access, error) {
	user := version.GetAccess(r.GetSessionRole())
	if user == catalog.NoAccess {
		return nil, sqlerr.New(sqlerr.UndefinedObject, `role "%s" was dropped`, r.session.User)
	} else if name == "" || name == "none" {
		return user, nil
	}
	role := version.FindRole(name)
	if oid != 0 {
		role = version.GetRole(oid)
	}
	if role == nil {
		return nil, sqlerr.New(sqlerr.InvalidParameterValue, `role "%s" does not exist`, name)
	} else if !user.CanSetRole(role.OID) {
		return nil, sqlerr.New(sqlerr.InsufficientPrivilege, `permission denied to set role "%s"`, name)
	}
	return version.GetAccess(role.OID), nil
}

// checkRoleSetting returns the value to store for SET ROLE to value, which is a name or the stored value that RESET restores.
func (r *Runtime) checkRoleSetting(value string) (string, error) {
	if r.definer != 0 {
		return "", sqlerr.New(sqlerr.InsufficientPrivilege, `cannot set parameter "role" within security-definer function`)
	}
	version, err := r.LoadCatalog()
	if err != nil {
		return "", err
	}
	name, oid := value, types.OID(0)
	if resetValue, _ := r.session.GetSetting(builtin.ResetValuePrefix + roleSetting); value == resetValue {
		name, oid = catalog.ParseRoleSetting(value)
	}
	r.declareRoleSetting(version, name)
	access, err := r.resolveRoleSetting(version, name, oid)
	if err != nil || name == "" || name == "none" || oid != 0 {
		return value, err
	}
	return version.FormatResolvedRoleSetting(access.Role), nil
}

// declareRoleSetting makes the transaction depend on the memberships that permit SET ROLE to name.
func (r *Runtime) declareRoleSetting(version *catalog.Catalog, name string) {
	if name != "" && name != "none" {
		r.Txn.UseCatalog(version.GetAccess(r.GetSessionRole()).SetRoleDependencies)
	}
}

// compileSetRole compiles SET ROLE, the only SET that needs the catalog.
func compileSetRole(p *Program, statement *ast.VariableSetStmt) {
	name := failure.Must(parser.FormatSetArguments(roleSetting, statement.Args))
	p.command, p.run = "SET", func(f *exec.Frame) error { return getRuntime(f).SetSetting(roleSetting, name, statement.IsLocal) }
}

// GetAccess implements table.Host.
func (r *Runtime) GetAccess() *catalog.Access {
	if names, err := r.getNamespace(); err == nil {
		return names.Access
	}
	return catalog.NoAccess
}

// GetSessionRole implements ddl.Host and pgcatalog.Host.
func (r *Runtime) GetSessionRole() types.OID { return r.session.UserOID }

// RunAsOwner implements table.Host.
func (r *Runtime) RunAsOwner(object catalog.Object, run func() error) error {
	definer, names := r.definer, r.ownerNames
	r.setDefiner(catalog.GetOwner(object))
	r.ownerNames.isImplicit = true
	defer func() { r.definer, r.namespace, r.ownerNames = definer, nil, names }()
	return run()
}

var systemPath = catalog.SearchPath{"pg_catalog"}

// RunAsOwnerWithSystemPath implements table.Host.
func (r *Runtime) RunAsOwnerWithSystemPath(object catalog.Object, run func() error) error {
	path, hidesTemporarySchema := r.routinePath, r.hidesTemporarySchema
	r.routinePath, r.hidesTemporarySchema = systemPath, true
	defer func() { r.routinePath, r.hidesTemporarySchema = path, hidesTemporarySchema }()
	return r.RunAsOwner(object, run)
}

// checkSequence fails if oid is a sequence on which the current role has none of privileges.
func (r *Runtime) checkSequence(oid types.OID, privileges catalog.Privileges) error {
	names, err := r.getNamespace()
	if err != nil || names.Access.IsSuperuser() {
		return err
	}
	if sequence, ok := names.Catalog.GetObject(oid).(*catalog.Sequence); ok {
		r.Txn.UseCatalog(names.Access.Dependencies)
		return names.Access.Check(sequence, privileges)
	}
	return nil
}

// hideRowValues removes the detail of a constraint violation in a table that the current role may not read.
func (r *Runtime) hideRowValues(err error) error {
	if violation, ok := errors.AsType[*sqlerr.Error](err); ok && violation.Table != "" && strings.HasPrefix(violation.Code, "23") {
		version, loadErr := r.LoadCatalog()
		if loadErr != nil {
			return loadErr
		}
		// A table that an aborted statement has created is not found.
		if object := version.FindRelation(nil, violation.Schema, violation.Table); object != nil && !r.GetAccess().CanReadRows(object) {
			violation.Detail = ""
		}
	}
	return err
}
