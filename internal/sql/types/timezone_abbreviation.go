package types

import (
	"encoding/binary"
	"strings"
	"sync"
	"time"
)

// AbbreviationEnvironment is an Environment that decides whose abbreviations precede the default set. In any other, they are
// those of its time zone.
type AbbreviationEnvironment interface {
	GetAbbreviationZone() *time.Location
}

// maxAbbreviationLength is that of the IANA database.
const maxAbbreviationLength = 6

// findAbbreviatedZone resolves an abbreviation of the zone of environment or of PostgreSQL's default set, or returns nil.
func findAbbreviatedZone(name string, environment Environment) *time.Location {
	folded := FoldCase(name)
	if mayDependOnSession(folded) {
		if zone := findOwnAbbreviation(getAbbreviationZone(environment), folded); zone != nil {
			return zone
		}
	}
	if minutes, ok := abbreviationOffsets[folded]; ok {
		return time.FixedZone(strings.ToUpper(name), 60*minutes)
	}
	if zoneName, ok := abbreviationZones[folded]; ok {
		return findNamedZone(zoneName)
	}
	if folded == "msk" { // Europe/Moscow differs from it in the summers before 2011.
		return findOwnAbbreviation(findNamedZone("Europe/Moscow"), folded)
	}
	return nil
}

// ambiguousAbbreviations caches IsAmbiguousAbbreviation for the lower-case names of the default set.
var ambiguousAbbreviations sync.Map

// IsAmbiguousAbbreviation reports whether name is in the default set, and may have another meaning in some IANA zone.
func IsAmbiguousAbbreviation(name string) bool {
	folded := FoldCase(name)
	if cached, isCached := ambiguousAbbreviations.Load(folded); isCached {
		return cached.(bool)
	} else if !canRedefine(folded) {
		return false
	}
	isAmbiguous := false
	for _, loadZone := range getZoneLoaders() {
		isAmbiguous = isAmbiguous || mayDifferFromDefault(loadZone(), folded)
	}
	ambiguousAbbreviations.Store(strings.Clone(folded), isAmbiguous)
	return isAmbiguous
}

// canRedefine reports whether folded is in the default set, and the zone of a session can give it another meaning.
func canRedefine(folded string) bool {
	return mayDependOnSession(folded) && findAbbreviatedZone(folded, nil) != nil
}

// mayDifferFromDefault reports whether zone may give folded, which is in the default set, another meaning.
func mayDifferFromDefault(zone *time.Location, folded string) bool {
	own := findOwnAbbreviation(zone, folded)
	minutes, isFixed := abbreviationOffsets[folded]
	return own != nil && (!isFixed || !hasFixedOffset(own) || GetZoneOffset(own, 0) != int64(minutes)*60*MicrosecondsPerSecond)
}

// AbbreviationConflict classifies the names to which the zone of a session may give another meaning than the default set.
type AbbreviationConflict uint8

const (
	// NoConflict means that there is no such name.
	NoConflict AbbreviationConflict = iota
	// AmbiguousConflict means that IsAmbiguousAbbreviation holds for each.
	AmbiguousConflict
	// AnyConflict is that of a POSIX zone, such as EST3.
	AnyConflict
)

// zoneConflicts caches GetAbbreviationConflict for each IANA zone.
var zoneConflicts sync.Map

// GetAbbreviationConflict takes a value of the TimeZone setting.
func GetAbbreviationConflict(name string) AbbreviationConflict {
	if name == "" || name == "UTC" {
		return NoConflict
	}
	if isDigit(name[len(name)-1]) {
		if mayDependOnSession(FoldCase(strings.Trim(name, "<>+-:"+decimalDigits))) {
			return AnyConflict
		}
		return NoConflict
	}
	zone := findNamedZone(name)
	if zone == nil {
		return NoConflict
	} else if cached, isCached := zoneConflicts.Load(zone); isCached {
		return cached.(AbbreviationConflict)
	}
	conflict := NoConflict
	for folded := range listAbbreviations(zone) {
		if canRedefine(folded) && mayDifferFromDefault(zone, folded) {
			conflict = AmbiguousConflict
		}
	}
	zoneConflicts.Store(zone, conflict)
	return conflict
}

// mayDependOnSession is false for a name that means the same in all sessions, so that its values can be part of a shared plan.
func mayDependOnSession(folded string) bool {
	return len(folded) >= 3 && len(folded) <= maxAbbreviationLength && folded != "utc" && folded != "gmt" && !strings.ContainsAny(folded, decimalDigits)
}

func getAbbreviationZone(environment Environment) *time.Location {
	if own, ok := environment.(AbbreviationEnvironment); ok {
		return own.GetAbbreviationZone()
	}
	return GetTimeZone(environment)
}

// ownAbbreviations maps an IANA zone to the zones of its lower-case abbreviations.
var ownAbbreviations sync.Map

// findOwnAbbreviation returns nil unless zone has ever used the abbreviation folded. The result has, at each time, the offset
// that the abbreviation had last.
func findOwnAbbreviation(zone *time.Location, folded string) *time.Location {
	if hasFixedOffset(zone) {
		if FoldCase(GetZoneAbbreviation(time.Unix(0, 0).In(zone))) == folded {
			return zone
		}
		return nil
	}
	zones, isCached := ownAbbreviations.Load(zone)
	if !isCached {
		zones, _ = ownAbbreviations.LoadOrStore(zone, listAbbreviations(zone))
	}
	return zones.(map[string]*time.Location)[folded]
}

// zonePeriod starts at a Unix time, and lasts until the next one starts.
type zonePeriod struct {
	start         int64
	offsetSeconds int
}

func listAbbreviations(zone *time.Location) map[string]*time.Location {
	const firstYear, lastYear = 1800, 2037 // No zone has changed earlier, and later years only repeat rules.
	periods := map[string][]zonePeriod{}
	for instant := time.Date(firstYear, 1, 1, 0, 0, 0, 0, zone); instant.Year() <= lastYear; {
		name, offset := instant.Zone()
		if earlier := periods[name]; earlier == nil || earlier[len(earlier)-1].offsetSeconds != offset {
			periods[name] = append(earlier, zonePeriod{instant.Unix(), offset})
		}
		_, end := instant.ZoneBounds()
		if end.IsZero() {
			break
		}
		if !end.After(instant) { // Package time ends the last period of a leap year one day early.
			end = instant.AddDate(0, 0, 1)
		}
		instant = end
	}
	zones := make(map[string]*time.Location, len(periods))
	for name, own := range periods {
		zones[FoldCase(name)] = newZone(name, own)
	}
	return zones
}

// abbreviationPrefix starts the name of each result of newZone.
const abbreviationPrefix = "abbreviation "

// newZone returns a zone whose first period has no start. Package time builds one only from TZif data (RFC 8536).
func newZone(name string, periods []zonePeriod) *time.Location {
	appendHeader := func(data []byte, transitionCount, typeCount, designationBytes int) []byte {
		data = append(append(data, "TZif2"...), make([]byte, 27)...)
		for _, count := range []int{transitionCount, typeCount, designationBytes} {
			data = binary.BigEndian.AppendUint32(data, uint32(count))
		}
		return data
	}
	data := appendHeader(appendHeader(nil, 0, 0, 0), len(periods)-1, len(periods), len(name)+1)
	for _, period := range periods[1:] {
		data = binary.BigEndian.AppendUint64(data, uint64(period.start))
	}
	for index := range periods[1:] {
		data = append(data, byte(index+1))
	}
	for _, period := range periods {
		data = append(binary.BigEndian.AppendUint32(data, uint32(period.offsetSeconds)), 0, 0)
	}
	return requireValidArchive(time.LoadLocationFromTZData(abbreviationPrefix+name, append(append(data, name...), 0)))
}

// abbreviationOffsets maps abbreviations to minutes east of UTC.
//
//nolint:misspell // TAHT is Tahiti Time.
var abbreviationOffsets = map[string]int{
	"acdt": 630, "acsst": 630, "acst": 570, "act": -300, "acwst": 525, "adt": -180, "aedt": 660, "aesst": 660, "aest": 600,
	"aft": 270, "akdt": -480, "akst": -540, "almst": 420, "almt": 360, "amt": -240, "ast": -240, "awsst": 540, "awst": 480,
	"azost": 0, "azot": -60, "bdst": 120, "bdt": 360, "bnt": 480, "bort": 480, "bot": -240, "bra": -180, "brst": -120,
	"brt": -180, "bst": 60, "btt": 360, "cadt": 630, "cast": 570, "cct": 480, "cdt": -300, "cest": 120, "cet": 60, "cetdst": 120,
	"chadt": 825, "chast": 765, "chut": 600, "clst": -180, "cot": -300, "cst": -360, "cxt": 420, "ddut": 600, "eat": 180,
	"edt": -240, "eest": 180, "eet": 120, "eetdst": 180, "egst": 0, "egt": -60, "est": -300, "fet": 180, "fjst": 780, "fjt": 720,
	"fnst": -60, "fnt": -120, "galt": -360, "gamt": -540, "gft": -180, "gilt": 720, "gmt": 0, "hkt": 480, "hst": -600,
	"ict": 420, "idt": 180, "irt": 210, "ist": 120, "jayt": 540, "jst": 540, "kdt": 600, "kgst": 360, "kst": 540, "lhst": 630,
	"ligt": 600, "mart": -570, "mdt": -360, "mest": 120, "mesz": 120, "met": 60, "metdst": 120, "mez": 60, "mht": 720,
	"mmt": 390, "mpt": 600, "msd": 240, "mst": -420, "must": 300, "mut": 240, "mvt": 300, "myt": 480, "ndt": -150, "nft": -210,
	"npt": 345, "nst": -210, "nzdt": 780, "nzst": 720, "nzt": 720, "pdt": -420, "pet": -300, "pgt": 600, "pht": 480, "pkst": 360,
	"pkt": 300, "pmdt": -120, "pmst": -180, "pont": 660, "pst": -480, "pwt": 540, "pyst": -180, "ret": 240, "sadt": 630,
	"sast": 120, "sct": 240, "taht": -600, "tft": 300, "tjt": 300, "tot": 780, "trut": 600, "tvt": 720, "uct": 0, "ulast": 540,
	"ut": 0, "utc": 0, "uyst": -120, "uyt": -180, "uzst": 360, "uzt": 300, "vut": 660, "wadt": 480, "wakt": 720, "wast": 420,
	"wat": 60, "wdt": 540, "wet": 0, "wetdst": 60, "wft": 720, "wgst": -120, "wgt": -180, "xjt": 360, "yapt": 600, "yekst": 360,
	"z": 0, "zulu": 0,
}

// abbreviationZones maps the abbreviations whose offset has changed over time to their IANA zones.
var abbreviationZones = map[string]string{
	"amst": "Asia/Yerevan", "anast": "Asia/Anadyr", "anat": "Asia/Anadyr", "arst": "America/Argentina/Buenos_Aires",
	"art": "America/Argentina/Buenos_Aires", "azst": "Asia/Baku", "azt": "Asia/Baku", "ckt": "Pacific/Rarotonga",
	"clt": "America/Santiago", "davt": "Antarctica/Davis", "easst": "Pacific/Easter", "east": "Pacific/Easter",
	"fkst": "Atlantic/Stanley", "fkt": "Atlantic/Stanley", "gest": "Asia/Tbilisi", "get": "Asia/Tbilisi",
	"gyt": "America/Guyana", "iot": "Indian/Chagos", "irkst": "Asia/Irkutsk", "irkt": "Asia/Irkutsk", "kgt": "Asia/Bishkek",
	"kost": "Pacific/Kosrae", "krast": "Asia/Krasnoyarsk", "krat": "Asia/Krasnoyarsk", "lhdt": "Australia/Lord_Howe",
	"lint": "Pacific/Kiritimati", "lkt": "Asia/Colombo", "magst": "Asia/Magadan", "magt": "Asia/Magadan",
	"mawt": "Antarctica/Mawson", "novst": "Asia/Novosibirsk", "novt": "Asia/Novosibirsk", "nut": "Pacific/Niue",
	"omsst": "Asia/Omsk", "omst": "Asia/Omsk", "petst": "Asia/Kamchatka", "pett": "Asia/Kamchatka", "pyt": "America/Asuncion",
	"sgt": "Asia/Singapore", "tkt": "Pacific/Fakaofo", "tmt": "Asia/Ashgabat", "ulat": "Asia/Ulaanbaatar",
	"vet": "America/Caracas", "vlast": "Asia/Vladivostok", "vlat": "Asia/Vladivostok", "volt": "Europe/Volgograd",
	"yakst": "Asia/Yakutsk", "yakt": "Asia/Yakutsk", "yekt": "Asia/Yekaterinburg",
}
