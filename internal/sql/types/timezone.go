package types

import (
	"math"
	"regexp"
	"strconv"
	"strings"
	"time"

	"spate/internal/sql/sqlerr"
)

// GetTimeZone returns the time zone of environment, which may be nil.
func GetTimeZone(environment Environment) *time.Location {
	if environment != nil {
		if zone := environment.GetTimeZone(); zone != nil {
			return zone
		}
	}
	return time.UTC
}

// GetZoneOffset returns the microseconds by which zone is ahead of UTC at a finite timestamptz.
func GetZoneOffset(zone *time.Location, instant int64) int64 {
	if zone == time.UTC {
		return 0
	}
	_, seconds := NewInt(instant).Time().In(zone).Zone()
	return int64(seconds) * MicrosecondsPerSecond
}

// ConvertToLocal converts a timestamptz to the timestamp that clocks in zone show.
func ConvertToLocal(instant Value, zone *time.Location) (Value, error) {
	if IsInfiniteTimestamp(instant.number) {
		return instant, nil
	}
	return MakeTimestamp(0, instant.number+GetZoneOffset(zone, instant.number))
}

// ConvertFromLocal converts a timestamp in zone to a timestamptz.
func ConvertFromLocal(local Value, zone *time.Location) (Value, error) {
	if IsInfiniteTimestamp(local.number) {
		return local, nil
	}
	days, clock := DivideFloor(local.number, MicrosecondsPerDay)
	return MakeZonedTimestamp(days, clock, zone)
}

// MakeZonedTimestamp returns the timestamptz of a local date and time in zone. As in PostgreSQL, a repeated
// local time takes the offset after the transition, and a skipped one takes the offset before it.
func MakeZonedTimestamp(days, clock int64, zone *time.Location) (Value, error) {
	local := min(max(days, minDate), endTimestampDate)*MicrosecondsPerDay + clock
	offset := GetZoneOffset(zone, local+MicrosecondsPerDay)
	if GetZoneOffset(zone, local-offset) != offset {
		if offset = GetZoneOffset(zone, local-MicrosecondsPerDay); strings.HasPrefix(zone.String(), abbreviationPrefix) {
			offset = GetZoneOffset(zone, local-offset) // An abbreviation has its meaning at that instant.
		}
	}
	return MakeTimestamp(days, clock-offset)
}

// LoadTimeZone resolves a value of the TimeZone setting, ignoring case: a name from the IANA database, a
// POSIX offset such as UTC+5, or a number of hours east of UTC.
func LoadTimeZone(name string) (*time.Location, error) {
	if hours, err := strconv.ParseFloat(name, 64); err == nil && math.Abs(hours) < maxZoneHours {
		seconds := int64(hours * 3600)
		abbreviation := string(AppendZoneOffset(nil, seconds, false))
		return time.FixedZone("<"+abbreviation+">"+string(AppendZoneOffset(nil, -seconds, false)), int(seconds)), nil
	}
	if zone := findNamedZone(name); zone != nil {
		return zone, nil
	}
	if posixDaylightZone.MatchString(name) {
		return nil, sqlerr.NewUnsupported(`the POSIX time zone "%s" with daylight saving time`, name)
	}
	return nil, sqlerr.New(sqlerr.InvalidParameterValue, `invalid value for parameter "TimeZone": "%s"`, name)
}

// LookupTimeZone resolves the zone of AT TIME ZONE or of a timestamp: an abbreviation, a name or a POSIX offset.
func LookupTimeZone(name string, environment Environment) (*time.Location, error) {
	if zone := findAbbreviatedZone(name, environment); zone != nil {
		return zone, nil
	}
	if zone := findNamedZone(name); zone != nil {
		return zone, nil
	}
	if strings.ContainsAny(name, decimalDigits) { // It may be a POSIX zone with daylight saving time.
		return nil, sqlerr.NewUnsupported(`time zone "%s"`, name)
	}
	return nil, sqlerr.New(sqlerr.InvalidParameterValue, `time zone "%s" not recognized`, name)
}

// LookupCalendarZone is LookupTimeZone for arithmetic on local times. As in PostgreSQL, an abbreviation whose offset has changed
// stands for its whole zone there.
func LookupCalendarZone(name string, environment Environment) (*time.Location, error) {
	if folded := FoldCase(name); mayDependOnSession(folded) {
		zone := getAbbreviationZone(environment)
		if own := findOwnAbbreviation(zone, folded); own != nil && !hasFixedOffset(own) {
			return zone, nil
		} else if own == nil && folded == "msk" {
			return findNamedZone("Europe/Moscow"), nil
		}
	}
	return LookupTimeZone(name, environment)
}

const maxZoneHours = 168

var (
	posixZone         = regexp.MustCompile(`^(?:[A-Za-z]*|<[A-Za-z0-9+:-]*>)([+-]?)(\d{1,3})(?::([0-5]?\d))?(?::([0-5]?\d))?$`)
	posixDaylightZone = regexp.MustCompile(`^(?:[A-Za-z]*|<[^>]*>)[+-]?\d[\d:]*[A-Za-z<]`)
)

func findNamedZone(name string) *time.Location {
	folded := FoldCase(name)
	if folded == "utc" {
		return time.UTC
	}
	if loadZone := getZoneLoaders()[resolveZoneAlias(folded)]; loadZone != nil {
		return loadZone()
	}
	match := posixZone.FindStringSubmatch(name)
	if match == nil {
		return nil
	}
	seconds := 0
	for _, digits := range match[2:] {
		number, _ := strconv.Atoi(digits)
		seconds = 60*seconds + number
	}
	if seconds >= maxZoneHours*3600 {
		return nil
	}
	if match[1] != "-" { // POSIX counts westward.
		seconds = -seconds
	}
	return time.FixedZone(strings.ToUpper(name), seconds)
}

// GetZoneAbbreviation returns the abbreviation of the zone of local. That of a POSIX zone is the part before its offset.
func GetZoneAbbreviation(local time.Time) string {
	abbreviation, _ := local.Zone()
	if match := posixZone.FindStringSubmatchIndex(abbreviation); match != nil && abbreviation == local.Location().String() {
		return strings.Trim(abbreviation[:match[2]], "<>")
	}
	return abbreviation
}

// LookupTimestampZone is LookupTimeZone, except that a bare offset such as +05:30 counts eastward, as it
// does in the text of a timestamp.
func LookupTimestampZone(name string, environment Environment) (*time.Location, error) {
	if name != "" && isDigit(name[0]) {
		return nil, sqlerr.New(sqlerr.InvalidParameterValue, `invalid input syntax for type numeric time zone: "%s"`, name)
	}
	if _, unsigned := cutSign(name); countDigits(unsigned) == 0 {
		return LookupTimeZone(name, environment)
	}
	var p dateTimeParser
	if p.addZoneOffset(name) != nil {
		return nil, sqlerr.New(sqlerr.InvalidParameterValue, `numeric time zone "%s" out of range`, name)
	}
	return p.zone, nil
}
