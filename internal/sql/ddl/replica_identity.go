package ddl

import (
	"slices"

	"github.com/sqlc-dev/oliphant/ast"

	"spate/internal/sql/catalog"
	"spate/internal/sql/sqlerr"
)

// setReplicaIdentity treats USING INDEX as FULL, whose columns include those of the index.
func (e *editor) setReplicaIdentity(statement *ast.ReplicaIdentityStmt) error {
	e.table.HasFullIdentity = statement.IdentityType == "f" || statement.IdentityType == "i"
	if statement.IdentityType != "i" {
		return nil
	}
	name, indexes := statement.Name, e.table.ListDeclaredIndexes()
	if position := slices.IndexFunc(indexes, func(index *catalog.Index) bool { return index.Name == name }); position >= 0 {
		return e.checkIdentityIndex(indexes[position])
	} else if e.isRelationNameUsed(name) {
		return sqlerr.New(sqlerr.WrongObjectType, `"%s" is not an index for table "%s"`, name, e.table.Name)
	}
	return sqlerr.New(sqlerr.UndefinedObject, `index "%s" for table "%s" does not exist`, name, e.table.Name)
}

// checkIdentityIndex fails unless the key columns of index identify every row.
func (e *editor) checkIdentityIndex(index *catalog.Index) error {
	switch {
	case !index.IsDeclaredUnique():
		return sqlerr.New(sqlerr.WrongObjectType, `cannot use non-unique index "%s" as replica identity`, index.Name)
	case slices.ContainsFunc(index.Keys, func(key *catalog.IndexKey) bool { return key.GetDeclaredColumn() == 0 }):
		return sqlerr.New(sqlerr.FeatureNotSupported, `cannot use expression index "%s" as replica identity`, index.Name)
	case index.Predicate != nil:
		return sqlerr.New(sqlerr.FeatureNotSupported, `cannot use partial index "%s" as replica identity`, index.Name)
	}
	for _, key := range index.Keys {
		if column := e.table.GetColumn(key.GetDeclaredColumn()); !column.NotNull {
			return sqlerr.New(sqlerr.WrongObjectType, `index "%s" cannot be used as replica identity because column "%s" is nullable`, index.Name, column.Name)
		}
	}
	return nil
}
