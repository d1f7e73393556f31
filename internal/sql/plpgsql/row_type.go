package plpgsql

import (
	"cmp"
	"slices"

	"spate/internal/base/collect"
	"spate/internal/sql/types"
)

// A body can alter the table whose row type a variable has, or the labels of an enum. The variable then follows the catalog.

// isEnum reports whether t is an enum or an array of one.
func isEnum(t *types.Type) bool { return cmp.Or(t.Element, t).Category == types.CategoryEnum }

// getCurrentEnum returns t with its present labels. The fields of a record keep the types that they had when it was built.
func (f *frame) getCurrentEnum(t *types.Type) (*types.Type, error) {
	if !f.hasChangedVersion || !isEnum(t) {
		return t, nil
	}
	return f.host.GetCurrentType(t)
}

// withCurrentLabels returns value, with the present labels for the enums in its records. After an error it keeps the former
// ones, and the next compilation reports the error.
func (f *frame) withCurrentLabels(value types.Value) types.Value {
	if value.Kind() == types.KindArray && slices.ContainsFunc(value.Elements(), func(element types.Value) bool { return element.Record() != nil }) {
		mapped, _ := value.Array().MapElements(func(element types.Value) (types.Value, error) { return f.withCurrentLabels(element), nil })
		return mapped
	}
	record := value.Record()
	if record == nil {
		return value
	}
	current := *record.Type
	current.Fields = slices.Clone(current.Fields)
	for index, field := range current.Fields {
		if fieldType, err := f.getCurrentEnum(field.Type); err == nil {
			current.Fields[index].Type = fieldType
		}
	}
	return types.NewRecord(&current, collect.Map(record.Fields, f.withCurrentLabels))
}

// haveEqualLabels compares the enums in two versions of a type that have equal fields.
func haveEqualLabels(a, b *types.Type) bool {
	a, b = cmp.Or(a.Element, a), cmp.Or(b.Element, b)
	return a == b || slices.Equal(a.Members, b.Members) && slices.EqualFunc(a.Fields, b.Fields, func(a, b types.Field) bool { return haveEqualLabels(a.Type, b.Type) })
}

// hasRowType reports whether v holds a row of a table or view, or an array of them.
func (v *variable) hasRowType() bool {
	return cmp.Or(v.valueType.Element, v.valueType).Category == types.CategoryComposite
}

// getDeclaredType returns the present form of the type with which v was declared.
func (v *variable) getDeclaredType(f *frame) *types.Type {
	if f.alteredTypes == nil {
		return v.valueType
	}
	return cmp.Or(f.alteredTypes[v], v.valueType)
}

// refreshRowTypes converts the variables whose row types have changed.
func (f *frame) refreshRowTypes() error {
	for _, v := range f.routine.rowVariables {
		earlier := v.getDeclaredType(f)
		current, err := f.host.GetCurrentType(earlier)
		if err != nil {
			return err
		}
		if haveEqualFields(earlier, current) && haveEqualColumns(earlier, current) && haveEqualLabels(earlier, current) {
			continue
		}
		converted := f.variables[v.slot]
		if v.getType(f).Is(earlier) {
			if converted, err = f.convertAlteredRows(converted, current); err != nil {
				return err
			}
		}
		if f.alteredTypes == nil {
			f.alteredTypes, f.addedFields = map[*variable]*types.Type{}, map[*variable][]types.Field{}
		}
		for _, field := range current.Fields {
			if !converted.IsNull() && findColumn(earlier.Fields, field) < 0 {
				f.addedFields[v] = append(f.addedFields[v], field)
			}
		}
		f.variables[v.slot], f.alteredTypes[v] = converted, current
	}
	return nil
}

func haveEqualColumns(a, b *types.Type) bool {
	return a == b || slices.EqualFunc(cmp.Or(a.Element, a).Fields, cmp.Or(b.Element, b).Fields, isSameColumn)
}

func isSameColumn(a, b types.Field) bool {
	return a.OriginColumn == b.OriginColumn && (a.OriginColumn != 0 || a.Name == b.Name)
}

func findColumn(fields []types.Field, column types.Field) int {
	return slices.IndexFunc(fields, func(field types.Field) bool { return isSameColumn(field, column) })
}

// lacksField reports whether the row in v is older than the column at index. As in PostgreSQL, a body cannot name such a field.
func (v *variable) lacksField(f *frame, index int) bool {
	return f.addedFields != nil && findColumn(f.addedFields[v], v.getType(f).Fields[index]) >= 0
}

// setVariable replaces the whole value of v.
func (f *frame) setVariable(v *variable, value types.Value) error {
	if f.addedFields != nil {
		delete(f.addedFields, v)
	}
	return f.storeValue(v, value)
}

// convertAlteredRows converts a row, or an array of rows, to another version of its type.
func (f *frame) convertAlteredRows(value types.Value, target *types.Type) (_ types.Value, err error) {
	if value.IsNull() || isEnum(target) {
		return value, nil
	}
	if target.Element != nil {
		return value.Array().MapElements(func(element types.Value) (types.Value, error) { return f.convertAlteredRows(element, target.Element) })
	}
	record, fields := value.Record(), make([]types.Value, len(target.Fields))
	for index, field := range target.Fields {
		source := findColumn(record.Type.Fields, field)
		if source < 0 {
			fields[index], err = f.host.GetMissingValue(field)
		} else {
			fields[index], err = new(castCache).convert(f, record.Fields[source], record.Type.Fields[source].Type, field.Type)
		}
		if err != nil {
			return types.Null, err
		}
	}
	return types.NewRecord(target, fields), nil
}

// getOutputArgument returns the variable at slot in the type that the caller expects.
func (f *frame) getOutputArgument(slot int) (types.Value, error) {
	for v := range f.alteredTypes {
		if v.slot == slot {
			return f.convertAlteredRows(f.variables[slot], v.valueType)
		}
	}
	return f.variables[slot], nil
}
