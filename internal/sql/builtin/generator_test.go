package builtin

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"

	"spate/internal/sql/types"
)

func splitSamples(list string) []string { return strings.Split(list, "¦") }

var (
	integerSamples = splitSamples("0¦1¦-1¦2¦3¦4¦5¦-2¦-7¦10¦12¦31¦59¦100¦2024")
	decimalSamples = splitSamples("0¦1¦-1¦2¦10¦0.5¦-0.5¦1.5¦2.5¦-2.5¦0.1¦1.005¦1.10¦99.995¦0.00012¦1234567.891¦1e-10¦1e20¦-0¦NaN¦Infinity¦-inf")
	dateSamples    = splitSamples("2024-02-29¦2023-01-31¦2000-01-01¦1999-12-31¦2021-03-14¦2021-11-07¦1969-07-20¦0044-03-15 BC¦0001-01-01¦infinity¦-infinity")
	jsonSamples    = splitSamples(`null¦true¦1¦1.50¦-2e2¦"a"¦"b\n\u00e9"¦[]¦{}¦[1, 2, 3]¦["a", "b", null]¦[[1], {"a": 1}]¦{"a": 1}¦{"a": 1.0, "b": null}¦` +
		`{"b": [1, {"a": null}], "a": {"b": "x"}}¦{"aa":1,"b":2,"aa":3}¦ [ 1 ,"a" ] ¦{"a": {"b": {}}}¦[1]¦{"0": [true]}`)
	textSamples = splitSamples(`¦ ¦a¦b¦ab¦abc¦ABC¦a,b,,c¦,¦hello world¦ padded  ¦héllo Wörld¦é¦日本語¦o'clock¦back\slash¦"q"¦aaa¦foo123bar45¦line` + "\n" + `two¦1¦0¦select`)

	// validSamples holds typical and boundary values by type name.
	validSamples = map[string][]string{
		"bool":    splitSamples("true¦false"),
		"int2":    append(splitSamples("32767¦-32768"), integerSamples...),
		"int4":    append(splitSamples("2147483647¦-2147483648¦65536"), integerSamples...),
		"int8":    append(splitSamples("9223372036854775807¦-9223372036854775808¦4294967296"), integerSamples...),
		"oid":     splitSamples("0¦1¦4294967295"),
		"float4":  append(splitSamples("3e38¦1e-40"), decimalSamples...),
		"float8":  append(splitSamples("1e308¦5e-324¦1e23"), decimalSamples...),
		"numeric": append(splitSamples("9223372036854775807¦-9223372036854775808¦123456789012345678901234567890.123456789"), decimalSamples...),
		"char":    splitSamples("a¦z¦"),
		"bytea":   splitSamples(`¦a¦abc¦\x00ff61¦\\¦a%¦_b_`),
		"uuid":    splitSamples("a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11¦00000000-0000-0000-0000-000000000000"),
		"inet":    splitSamples("10.1.2.3¦10.0.0.0/8¦10.1.2.3/16¦10.1.0.0/16¦0.0.0.0/0¦192.168.0.1¦::1¦2001:db8::1/32¦2001:DB8:0:0:1:0:0:1¦::ffff:1.2.3.4¦::1.2.3.4"),
		"date":    dateSamples,
		"time":    splitSamples("00:00¦12:34:56.789¦23:59:59.999999¦24:00¦01:30"),
		"timestamp": append(splitSamples("2021-03-14 02:30¦2021-11-07 01:30¦2021-03-13 02:30¦2024-12-31 23:59:59.5¦1800-06-01 12:00:00.000001"),
			dateSamples...),
		"interval": splitSamples("0¦1 day¦-1 day¦1 mon¦1 year 2 mons 3 days 04:05:06.7¦-1 mon +45 days -30:00¦36 hours¦15 min¦0.000001¦-13 mons¦" +
			"30 days¦1234 years¦infinity¦-infinity"),
		"json":     jsonSamples,
		"mood":     splitSamples("sad¦ok¦happy"),
		"pair":     splitSamples(`(1,a)¦(1,)¦(,"")¦(2,"a ""b"", c")`),
		"_int4":    splitSamples("{}¦{1}¦{2}¦{1,2,3}¦{3,NULL,1,3}¦{{1,2},{3,4}}¦[0:1]={5,2}¦{2,2}"),
		"_numeric": splitSamples("{}¦{1.0,2}¦{1,NaN}"),
		"_text":    splitSamples(`{}¦{a}¦{b}¦{a,b}¦{0}¦{-1}¦{b,1,a}¦{a,b,c}¦{9}¦{NULL,a}¦{"","a b","NULL","\"\\"}¦{{a},{b}}`),
	}
	sampleAliases = map[string]string{"timestamptz": "timestamp", "jsonb": "json", "_varchar": "_text"}

	// inputSamples holds unusual and malformed texts by type category or name.
	inputSamples = map[string][]string{
		"B": splitSamples("t¦ YES ¦of¦o¦on¦1¦0¦n¦tru¦truex¦2"),
		"N": splitSamples(" 12 ¦+5¦007¦1_000¦1__0¦_1¦0x1F¦-0b101¦0o17¦0x¦1.¦.5¦.¦1e3¦1e¦1E+2¦1e-2¦1.2.3¦--1¦1 2¦32768¦2147483648¦99999999999999999999¦" +
			"1e400¦1e-400¦nan¦+Infinity¦infi¦0.00¦-0.0¦1e200000¦0e5¦12345.678e-2"),
		"D": splitSamples("2024-01-02T03:04:05Z¦2024-01-02T03:04:05.1234567+05:30¦2024-01-02 03:04:05 -0800¦2024-01-02 03:04+01¦20240102¦240102¦" +
			"20240102T030405¦20240102 0304¦1/2/2024¦01/02/24¦13/01/2024¦2024/01/02¦2024.01.02¦Jan 2, 2024¦2 January 2024 3:04 pm¦2024-Jan-02¦02-Jan-24¦" +
			"Tue Jan 02 03:04:05 2024 PST¦2024-01-02 12:00 am¦2024-01-02 13:00 pm¦2024-01-02 24:00¦2024-01-02 24:01¦2024-01-02 23:59:60¦" +
			"2024-01-02 10:61¦2024-02-30¦2023-02-29¦2024-13-01¦0000-01-01¦2024-001¦2024-01¦2024¦epoch¦2024-01-02 03:04 Europe/Paris¦" +
			"2024-07-02 03:04 america/new_york¦2024-01-02 03:04 Mars/Base¦2024-01-02 03:04 UTC+3¦2024-01-02 03:04 +16¦2024-01-02 junk¦" +
			"4714-11-24 BC¦4714-11-23 BC¦294276-12-31 23:59¦294277-01-01¦5874898-01-01¦10:20¦10:20:30.5 pm¦102030¦10:20+02¦allballs¦25:00¦T10:20"),
		"T": splitSamples("1¦1.5¦1 2:03¦1-2¦-1-2¦1-2 3 4:05:06¦1-12¦1.5 years¦1.5 months¦1.25 weeks¦-1.5 days¦1d2h3m4s¦@ 1 hour ago¦1 day ago 2 h¦" +
			"1 day 1 day¦day¦1 fortnight¦2 decades 1 century¦1 millennium¦100 ms 5 us¦1:2¦1:2.5¦1:61¦-0:00:01¦100:00:00¦P1Y2M3DT4H5M6.5S¦P1W¦PT-1M¦P¦PT¦" +
			"P0001-02-03T04:05:06¦P1.5D¦2147483648 days¦178956971 years¦9999999999999 hours¦1 mon -1 day¦+ 1 day¦1 2 hours¦1 2¦1 quarter"),
		"A": splitSamples(`{ 1 , 2 }¦{"1",null}¦{1,}¦{,1}¦{1¦1}¦{1}x¦{{1},{2,3}}¦{{1},2}¦{1,{2}}¦{{}}¦{{},{}}¦[2]={1,2}¦[1:3]={1,2}¦[2:1]={}¦` +
			`[-1:0][3:3]={{1},{2}}¦{\1}¦{"1" }¦{"1"2}¦{1"2"}¦{a\ }¦{N\ULL}¦{{{{{{{1}}}}}}}¦{a b}`),
		"I":     splitSamples("010.001.0.00¦10/8¦10.1/16¦10.1/24¦10.1¦1.2.3.4/33¦1.2.3.256¦ 1.2.3.4¦1.2.3.4/¦::/0¦::2¦::1/129¦fe80::1%eth0¦1:2:3:4:5:6:0:8"),
		"C":     splitSamples(`()¦(1)¦(1,a,b)¦ (1, a ) ¦(1,a¦1,a¦(x,a)¦(1,\))¦("1",a""b)`),
		"bytea": splitSamples(`\x¦\x1¦\xzz¦\x61 62¦\001\377¦\400¦\1¦a\`),
		"uuid":  splitSamples("{A0EEBC99-9C0B-4EF8-BB6D-6BB9BD380A11}¦a0eebc999c0b4ef8bb6d6bb9bd380a11¦a0ee-bc99-9c0b-4ef8-bb6d-6bb9-bd38-0a11¦a0eebc99"),
		"json":  splitSamples(`01¦1.¦-¦[1,]¦{"a"}¦{"a":1,}¦{a:1}¦nul¦truex¦1 2¦"\x"¦"\u12"¦"\u0000"¦"\ud83d\ude00"¦"\ud83d"¦"a¦"\/\u001f"¦1e1000000¦-0.0`),
	}

	regexpSamples = splitSamples(`a¦^a¦c$¦a*¦a+¦b?¦.¦¦[a-c]+¦[^a]¦\d+¦\s+¦\w+¦(a)(b)?¦(\w+) (\w+)¦a|ab¦(?i)AB¦[[:alpha:]]+¦o.*o¦.*?o¦\yw¦a{2}¦a{1,2}¦` +
		`(¦[a¦*a¦a**¦\¦\q¦[z-a]¦[]a]¦[a-]¦\.¦,¦^¦$¦^.¦(?:ab)+¦(a|b)+¦([a-z]+)(\d*)¦é¦[\d,]¦a{¦(a)|(b)¦(.)(.*)`)
	flagSamples = splitSamples("¦g¦i¦gi¦n¦x¦q¦z")
	likeSamples = splitSamples(`%¦a%¦%c¦%b%¦_¦a_c¦___¦h_llo%¦%\%¦a\¦\a%¦A%¦%l%o%¦¦%_¦(a|b)%¦[a-c]+¦a.c`)
	unitSamples = splitSamples("microseconds¦milliseconds¦second¦minute¦hour¦day¦week¦month¦quarter¦YEAR¦decade¦century¦millennium¦epoch¦dow¦isodow¦doy¦" +
		"isoyear¦julian¦timezone¦timezone_hour¦timezone_minute¦days¦eon")
	zoneSamples         = splitSamples("UTC¦America/New_York¦asia/kolkata¦PST¦+05:30¦UTC-3¦Nowhere")
	dateTemplateSamples = splitSamples(`YYYY-MM-DD¦YYYY-MM-DD HH24:MI:SS.US¦DD Mon YYYY¦FMDay, FMMonth FMDDth YY¦DAY MONTH dy mon¦HH12:MI:SS.MS AM¦` +
		`YYYYMMDD¦IYYY-IW-ID IDDD¦DDD D W WW Q CC J¦YYYY-MM-DD"T"HH24:MI:SSOF¦TZ TZH:TZM¦RM rm BC a.m.¦SSSS FF2 FMHH24:FMMI¦MM/DD/YYYY¦¦"Y\"" y`)
	numberTemplateSamples = splitSamples("999¦000¦9.99¦0.00¦FM999.99¦FM990.00¦9,999,999.90¦FM9G999G990D09¦$9990.9¦FM00¦90%¦909")
	scannedSamples        = splitSamples("2024-02-29¦2024-2-9 13:04:05.25¦05 Dec 2000¦20240229¦20241301¦2023-02-29¦ 2024/01/02¦12/31/1999¦01:02:03.4 pm¦2024¦x¦")

	// textArgumentSamples replaces the samples of text arguments, by function name prefix and argument position.
	textArgumentSamples = map[string][][]string{
		"~":                 {nil, regexpSamples},
		"!~":                {nil, regexpSamples},
		"~~":                {nil, likeSamples},
		"!~~":               {nil, likeSamples},
		"like_escape":       {likeSamples},
		"similar_to_escape": {likeSamples},
		"substring":         {nil, regexpSamples},
		"regexp_":           {nil, regexpSamples, flagSamples, flagSamples, flagSamples, flagSamples},
		"regexp_replace":    {nil, regexpSamples, splitSamples(`¦X¦<\&>¦\2\1¦\\¦\z`), flagSamples, nil, flagSamples},
		"extract":           {unitSamples},
		"date_":             {unitSamples, nil, zoneSamples},
		"timezone":          {zoneSamples},
		"generate_series":   {3: zoneSamples},
		"make_timestamptz":  {6: zoneSamples},
		"to_char":           {nil, slices.Concat(dateTemplateSamples, numberTemplateSamples)},
		"to_date":           {scannedSamples, dateTemplateSamples},
		"to_timestamp":      {scannedSamples, dateTemplateSamples},
		"encode":            {nil, splitSamples("hex¦base64¦escape¦rot13")},
		"decode":            {splitSamples(`6162¦YWJj¦YQ==¦a\001¦6¦YQ`), splitSamples("hex¦base64¦escape")},
		"convert_":          {nil, splitSamples("UTF8¦utf-8")},
		"format":            {splitSamples("%s¦%I.%L¦%2$s %1$s %s¦%5s|%-5s|¦%*s¦100%%¦%¦%d¦%0$s¦plain")},
	}
)

// generator draws cases. It covers each overload, also with arguments of other types, to test resolution.
type generator struct{ *rand.Rand }

func pick[T any](g generator, choices []T) T { return choices[g.IntN(len(choices))] }

func getSampleName(t *sqlType) string {
	if alias, ok := sampleAliases[t.Name]; ok {
		return alias
	}
	return t.Name
}

func (g generator) drawText(t *sqlType) string {
	if g.IntN(3) == 0 {
		switch {
		case t.Kind == types.KindFloat || t.Kind == types.KindNumeric:
			return fmt.Sprintf("%.*f", g.IntN(8), g.NormFloat64()*math.Pow10(g.IntN(12)-3))
		case t.Category == types.CategoryDateTime:
			return fmt.Sprintf("%d-%02d-%02d %02d:%02d:%09.6f", 1990+g.IntN(40), 1+g.IntN(12), 1+g.IntN(28), g.IntN(24), g.IntN(60), 60*g.Float64())
		case t.Kind == types.KindInterval:
			return fmt.Sprintf("%d mons %d days %.3f secs", g.IntN(60)-30, g.IntN(200)-100, g.NormFloat64()*1e5)
		}
	}
	if samples := validSamples[getSampleName(t)]; samples != nil {
		return pick(g, samples)
	}
	return pick(g, textSamples)
}

func (g generator) drawValue(t *sqlType, samples []string) *string {
	switch {
	case g.IntN(25) == 0:
		return nil
	case samples != nil && t.Category == types.CategoryString:
		return new(pick(g, samples))
	}
	return new(g.drawText(t))
}

func (g generator) drawZone() string {
	return pick(g, []string{"", "America/New_York", "Asia/Kolkata"})
}

func (g generator) drawInput(t *sqlType) testCase {
	samples := slices.Concat(inputSamples[string(t.Category)], inputSamples[getSampleName(t)], []string{"", "x", g.drawText(t), g.drawText(t)})
	return testCase{Name: inputName, Types: []string{t.String()}, Rows: [][]*string{{new(pick(g, samples))}}, Zone: g.drawZone()}
}

func (g generator) drawCast(source, target *sqlType) testCase {
	valueType := source
	if source.Category == types.CategoryString && g.IntN(2) == 0 {
		valueType = target
	}
	return testCase{Name: castName, Types: []string{source.String(), target.String()}, Rows: [][]*string{{g.drawValue(valueType, nil)}}, Zone: g.drawZone()}
}

func (g generator) drawConcreteType(declared, element *sqlType) *sqlType {
	switch declared {
	case types.Any:
		return pick(g, plainTypes)
	case types.AnyArray, types.AnyCompatibleArray:
		return element.GetArrayType()
	case types.AnyElement, types.AnyNonArray:
		return pick(g, []*sqlType{element, pick(g, plainTypes)})
	case types.AnyCompatible:
		return element
	case types.AnyEnum:
		return moodType
	case types.AnyRecord:
		return pairType
	}
	return declared
}

func findArgumentSamples(name string, position int) []string {
	for length := len(name); length > 0; length-- {
		if samples, ok := textArgumentSamples[name[:length]]; ok {
			if position < len(samples) {
				return samples[position]
			}
			break
		}
	}
	return nil
}

func (g generator) drawCall(function *Function) testCase {
	c := testCase{Name: function.Name, Rows: make([][]*string, 1), Zone: g.drawZone()}
	if function.isAggregate {
		c.Rows = make([][]*string, 1+g.IntN(4))
	}
	declared := function.Arguments
	if function.Variadic {
		declared = slices.Concat(declared, slices.Repeat(declared[len(declared)-1:], g.IntN(4)))
	}
	element := pick(g, []*sqlType{types.Int4, types.Text, types.Numeric})
	for position, declaredType := range declared {
		valueType := g.drawConcreteType(declaredType, element)
		if g.IntN(12) == 0 {
			valueType = pick(g, plainTypes)
		}
		if c.Types = append(c.Types, valueType.String()); g.IntN(8) == 0 && !function.isAggregate {
			c.Types[position] = "unknown"
		}
		for index := range c.Rows {
			c.Rows[index] = append(c.Rows[index], g.drawValue(valueType, findArgumentSamples(function.Name, position)))
		}
	}
	return c
}

// isComparable excludes the functions whose result depends on the clock, the session or chance.
func isComparable(function *Function) bool {
	return function.Volatility != Volatile && function.Name != "current_setting" && function.Name != "pg_typeof" &&
		(len(function.Arguments) > 0 || function.Volatility == Immutable && !function.isAggregate) &&
		(function.Name != "age" || len(function.Arguments) == 2)
}

// drawCases returns about one case per overload, per cast and per input sample.
func (g generator) drawCases() (cases []testCase) {
	allTypes := slices.Concat(plainTypes, modifiedTypes)
	for _, t := range allTypes {
		for range 12 {
			cases = append(cases, g.drawInput(t))
		}
		for _, source := range plainTypes {
			if CanCast(source, t, Explicit) && source.Category != types.CategoryString || g.IntN(8) == 0 {
				cases = append(cases, g.drawCast(source, t))
			}
		}
	}
	for range 20 {
		cases = append(cases, g.drawComposedCalls()...)
	}
	functions := slices.DeleteFunc(listOverloads(), func(function *Function) bool {
		// These need WITHIN GROUP or a row type, and are compared in the scripts of package sql.
		// So are the extensions, in package ddl.
		isExtension := strings.HasPrefix(function.Name, "spate_") || slices.ContainsFunc(function.Arguments, types.Citext.Is)
		return isExtension || !isComparable(function) || IsOrderedSet(function.Name) || strings.Contains(function.Name, "_populate_")
	})
	// Registration iterates over maps, so the order of overloads differs between processes.
	slices.SortFunc(functions, func(a, b *Function) int {
		return strings.Compare(fmt.Sprint(a.Name, a.Arguments), fmt.Sprint(b.Name, b.Arguments))
	})
	for _, function := range functions {
		cases = append(cases, g.drawCall(function))
	}
	return cases
}

// composedCalls lists calls whose arguments are concatenations of random fragments. An entry of fragments
// is nil for an ordinary value.
var composedCalls = []struct {
	names, types string
	fragments    [][]string
}{
	{"~ regexp_match regexp_count regexp_split_to_array", "text text", [][]string{
		splitSamples("a¦b¦ab¦c¦ "), splitSamples(`a¦b¦.¦a*¦b+¦c?¦.*¦.+?¦(a|ab)¦(b*)¦(c|bc)?¦(a)+¦[ab]{1,2}¦(.*)¦(a?)¦|¦^¦$¦\y¦(?:a|b)*`),
	}},
	{"regexp_split_to_array", "text text", [][]string{
		splitSamples("a¦é¦É¦ǅ¦ ¦٣¦«¦_"), splitSamples(`(?i)é¦(?i)[à-ǆ]¦a¦\y¦\Y¦\w¦\W+¦\d¦[^[:upper:]]¦[[:punct:]]`),
	}},
	{"~~", "text text", [][]string{splitSamples("a¦b¦é¦%"), splitSamples(`a¦b¦%¦_¦\%`)}},
	{"to_char", "numeric text", [][]string{nil, splitSamples("9¦99¦0¦,¦.9¦.00¦FM9¦FM0")}},
	{"to_char", "timestamptz text", [][]string{nil, splitSamples(`FM¦YYYY¦Mon¦DD¦th¦HH¦MI¦MS¦ ¦"¦OF¦IW¦D¦Y¦AM¦CC¦T`)}},
	{"to_char", "interval text", [][]string{nil, splitSamples("FM¦YYYY¦YY¦MM¦DD¦HH24¦HH¦MI¦SS¦MS¦US¦:¦SSSS")}},
	{"to_timestamp", "text text", [][]string{splitSamples("2024¦02¦7¦11¦-¦ ¦/¦Mar¦pm"), splitSamples("YYYY¦YY¦MM¦DD¦HH24¦MI¦MS¦-¦ ¦Mon¦AM¦:")}},
}

func (g generator) drawComposedCalls() (cases []testCase) {
	for _, call := range composedCalls {
		for name := range strings.FieldsSeq(call.names) {
			c := testCase{Name: name, Types: strings.Fields(call.types), Rows: make([][]*string, 1), Zone: g.drawZone()}
			for position, fragments := range call.fragments {
				var text string
				if fragments == nil {
					text = g.drawText(testTypes[c.Types[position]])
				}
				for range min(len(fragments), 1+g.IntN(5)) {
					text += pick(g, fragments)
				}
				c.Rows[0] = append(c.Rows[0], &text)
			}
			cases = append(cases, c)
		}
	}
	return cases
}
