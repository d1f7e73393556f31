package pgcatalog

import (
	"cmp"
	"maps"
	"slices"
	"strconv"
	"strings"

	"spate/internal/sql/catalog"
	"spate/internal/sql/types"
)

var catalogFillers = map[string]func(*builder){
	"pg_class": (*builder).fillClasses, "pg_attribute": (*builder).fillAttributes, "pg_attrdef": (*builder).fillDefaults,
	"pg_index": (*builder).fillIndexes, "pg_opclass": (*builder).fillOperatorClasses, "pg_constraint": (*builder).fillConstraints,
	"pg_sequence": (*builder).fillSequences, "pg_depend": (*builder).fillDependencies, "pg_description": (*builder).fillDescriptions,
	"pg_tables": (*builder).fillTableView, "pg_views": (*builder).fillViewView, "pg_indexes": (*builder).fillIndexView,
	"pg_sequences": (*builder).fillSequenceView, "pg_type": (*builder).fillTypes, "pg_enum": (*builder).fillEnums,
	"pg_proc": (*builder).fillFunctions, "pg_settings": (*builder).fillSettings,
	"pg_namespace": func(b *builder) {
		for _, schema := range catalog.List[*catalog.Schema](b.Catalog) {
			b.addRow(columns{"oid": schema.OID, "nspname": schema.Name}, b.getAccessColumns("nsp", schema))
		}
	},
	"pg_publication": (*builder).fillPublications, "pg_publication_tables": (*builder).fillPublicationTables,
	"pg_publication_rel": (*builder).fillPublicationMembers, "pg_publication_namespace": (*builder).fillPublicationMembers,
	"pg_replication_slots": (*builder).fillReplicationSlots, "pg_subscription": (*builder).fillSubscriptions,
	"pg_subscription_rel": (*builder).fillSubscriptionTables, "spate_subscriptions": (*builder).fillSubscriptionProgress,
	"pg_rewrite": (*builder).fillRules,
	"pg_init_privs": func(b *builder) {
		system := b.Catalog.GetObject(catalog.SystemSchemaOID)
		b.addRow(columns{
			"objoid": catalog.SystemSchemaOID, "classoid": getTableOID("pg_namespace"), "objsubid": 0, "privtype": "i",
			"initprivs": b.formatGrants(catalog.GetGrants(system), ownerOID),
		})
	},
	"pg_am": (*builder).fillAccessMethods,
	"pg_collation": func(b *builder) {
		common := columns{"collnamespace": catalog.SystemSchemaOID, "collowner": ownerOID, "collisdeterministic": true, "collencoding": -1}
		for _, collation := range types.Collations {
			locale := columns{"colllocale": getOptional(collation.Locale)}
			if collation.Provider == "c" {
				locale = columns{"collcollate": collation.Locale, "collctype": collation.Locale}
			}
			b.addRow(common, locale, columns{"oid": collation.OID, "collname": collation.Name, "collprovider": collation.Provider})
		}
	},
	"pg_language": func(b *builder) {
		b.addRow(columns{"oid": sqlLanguageOID, "lanname": "sql", "lanowner": ownerOID, "lanpltrusted": true})
		b.addRow(columns{"oid": plpgsqlLanguageOID, "lanname": "plpgsql", "lanowner": ownerOID, "lanispl": true, "lanpltrusted": true})
	},
	"pg_extension": func(b *builder) {
		b.addRow(columns{"oid": plpgsqlLanguageOID - 1, "extname": "plpgsql", "extowner": ownerOID, "extnamespace": catalog.SystemSchemaOID, "extversion": "1.0"})
		for _, extension := range catalog.List[*catalog.Extension](b.Catalog) {
			b.addRow(columns{
				"oid": extension.OID, "extname": extension.Name, "extowner": catalog.GetOwner(extension), "extnamespace": extension.Schema,
				"extrelocatable": true, "extversion": catalog.FindExtensionDefinition(extension.Name).Version,
			})
		}
	},
	"pg_tablespace": func(b *builder) {
		b.addRow(columns{"oid": tablespaceOID, "spcname": "pg_default", "spcowner": ownerOID})
	},
	"pg_database": func(b *builder) {
		for _, database := range catalog.List[*catalog.Database](b.Catalog) {
			b.addRow(columns{
				"oid": database.OID, "datname": database.Name, "datdba": catalog.GetOwner(database), "encoding": utf8Encoding, "datlocprovider": "b", "datallowconn": true,
				"datconnlimit": -1, "dattablespace": tablespaceOID, "datcollate": "C", "datctype": "C", "datlocale": "C.UTF-8", "datcollversion": "1",
				"datacl": b.formatGrants(database.Grants, catalog.GetOwner(database)),
			})
		}
	},
	"pg_db_role_setting": (*builder).fillRoleSettings, "pg_statio_all_tables": (*builder).fillTableStatistics,
	"pg_stat_user_tables": (*builder).fillTableStatistics, "pg_stat_user_indexes": (*builder).fillIndexStatistics,
	"pg_cursors": (*builder).fillCursors, "pg_stat_activity": (*builder).fillSessions, "pg_roles": (*builder).fillRoles, "pg_user": (*builder).fillUsers, "pg_auth_members": (*builder).fillMemberships,
	"pg_trigger": (*builder).fillTriggers, "pg_default_acl": (*builder).fillDefaultPrivileges, "spate_slow_statements": (*builder).fillSlowStatements, "spate_lock_waits": (*builder).fillLockWaits,
}

func (r Resolver) listTypes() []*types.Type {
	all := slices.DeleteFunc(slices.Clone(types.ListBuiltin()), catalog.IsExtensionType)
	for _, object := range catalog.List[catalog.Object](r.Catalog) {
		if t := catalog.GetDefinedType(object); t != nil {
			all = append(all, t, t.GetArrayType())
		}
	}
	return slices.DeleteFunc(all, func(t *types.Type) bool { return t == nil })
}

func (r Resolver) getTypeSchema(t *types.Type) types.OID {
	if owner := r.Catalog.GetTypeOwner(t); owner != nil {
		return owner.GetHeader().Schema
	}
	return catalog.SystemSchemaOID
}

func (b *builder) fillTypes() {
	kinds := map[types.Category]string{types.CategoryComposite: "c", types.CategoryEnum: "e", types.CategoryPseudo: "p", types.CategoryUnknown: "p"}
	for _, t := range b.listTypes() {
		details := columns{}
		if t.Element != nil {
			details["typelem"], details["typinput"] = t.Element.OID, arrayInputOID
		}
		if array := t.GetArrayType(); array != nil {
			details["typarray"] = array.GetDeclaredOID()
		}
		if definer := b.Catalog.GetTypeOwner(t); definer != nil {
			details["typowner"] = catalog.GetOwner(definer)
		}
		if domain, isDomain := b.Catalog.GetTypeOwner(t).(*catalog.Domain); isDomain {
			maps.Copy(details, b.describeDomain(domain, t.Domain == 0))
		}
		if t.Category == types.CategoryComposite {
			details["typrelid"] = b.Catalog.GetTypeOwner(t).GetHeader().OID
		}
		b.addRow(columns{
			"oid": t.GetDeclaredOID(), "typname": t.Name, "typnamespace": b.getTypeSchema(t), "typowner": ownerOID, "typlen": t.Size, "typbyval": isPassedByValue(t),
			"typtype": cmp.Or(kinds[t.Category], "b"), "typcategory": string(t.Category), "typispreferred": t.Preferred, "typisdefined": true,
			"typdelim": ",", "typalign": "i", "typstorage": getStorage(t), "typtypmod": -1, "typcollation": getCollation(t),
		}, details)
	}
}

func (b *builder) fillEnums() {
	for _, enum := range catalog.List[*catalog.Enum](b.Catalog) {
		for _, member := range enum.Members {
			order := 1 + float64(member.Order)/catalog.EnumOrderGap
			b.addRow(columns{"oid": firstDerivedOID + types.OID(len(b.rows)), "enumtypid": enum.OID, "enumsortorder": order, "enumlabel": member.Label})
		}
	}
}

// fillFunctions lists the user-defined functions.
func (b *builder) fillFunctions() {
	for _, function := range catalog.List[*catalog.Function](b.Catalog) {
		var inputs, all []types.OID
		var modes []catalog.ArgumentMode
		var names []string
		defaultCount := 0
		for _, argument := range function.Arguments {
			all, modes, names = append(all, argument.Type.OID), append(modes, argument.Mode), append(names, argument.Name)
			if argument.IsInput() {
				inputs = append(inputs, argument.Type.OID)
			}
			if argument.Default != nil {
				defaultCount++
			}
		}
		hasModes := slices.ContainsFunc(modes, func(mode catalog.ArgumentMode) bool { return mode != catalog.In })
		b.addRow(b.getAccessColumns("pro", function), columns{
			"oid": function.OID, "proname": function.Name, "pronamespace": function.Schema, "prosecdef": function.IsSecurityDefiner,
			"prolang": chooseValue(function.Language == "sql", sqlLanguageOID, plpgsqlLanguageOID), "procost": 100,
			"prorows": chooseValue(function.ReturnsSet, 1000, 0), "prokind": function.GetKind()[:1], "proisstrict": function.Strict,
			"proretset": function.ReturnsSet, "provolatile": string("isv"[function.Volatility]), "proparallel": "u", "pronargs": len(inputs),
			"pronargdefaults": defaultCount, "prorettype": function.Result.Type.OID, "proargtypes": inputs, "prosrc": includeIf(function.StandardBody == nil, function.Body),
			"proallargtypes": chooseValue(hasModes, all, nil), "proargmodes": chooseValue(hasModes, modes, nil),
			"prosqlbody":  chooseValue(function.StandardBody != nil, function.Body, nil),
			"proconfig":   chooseValue(function.SearchPath != nil, []string{"search_path=" + catalog.SearchPath(function.SearchPath).String()}, nil),
			"proargnames": chooseValue(strings.Join(names, "") != "", names, nil),
		})
	}
}

// settingNames lists the settings that pg_settings shows if the session has them.
var settingNames = strings.Fields(`application_name client_encoding client_min_messages DateStyle default_transaction_isolation
	default_transaction_read_only extra_float_digits idle_in_transaction_session_timeout integer_datetimes IntervalStyle lock_timeout
	max_connections max_identifier_length search_path server_encoding server_version server_version_num standard_conforming_strings
	statement_timeout TimeZone transaction_isolation transaction_read_only wal_level`)

func (b *builder) fillSettings() {
	b.addRow(columns{"name": "max_index_keys", "setting": strconv.Itoa(catalog.MaxIndexColumnCount)})
	for _, name := range settingNames {
		if value, found := b.host.GetSetting(strings.ToLower(name)); found {
			b.addRow(columns{"name": name, "setting": value})
		}
	}
}
