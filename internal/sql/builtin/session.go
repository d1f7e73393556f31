package builtin

import (
	cryptorand "crypto/rand"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

func init() {
	defineSequenceFunctions()
	defineSettingFunctions()
	defineRandomFunctions()
	define("pg_typeof(any) regtype stable nonstrict", func(resolved *Function) any {
		return func(Session, value) (value, error) {
			return types.NewInt(int64(resolved.Arguments[0].GetDeclaredOID())), nil
		}
	})
	define("pg_sleep(float8) void volatile", func(session Session, seconds value) (value, error) {
		const maxSeconds = math.MaxInt32
		timer := time.NewTimer(time.Duration(max(0, min(seconds.Float(), maxSeconds)) * float64(time.Second)))
		defer timer.Stop()
		for {
			select {
			case <-timer.C:
				return types.NewText(""), nil
			case <-session.GetContext().Done():
				return null, session.GetContext().Err()
			case <-time.After(time.Second):
				if err := session.Yield(); err != nil {
					return null, err
				}
			}
		}
	})
}

func defineSequenceFunctions() {
	wrap := func(number int64, err error) (value, error) { return types.NewInt(number), err }
	define("nextval(regclass) int8 volatile", func(session Session, sequence value) (value, error) {
		return wrap(session.AdvanceSequence(types.OID(sequence.Int())))
	})
	getValue := func(session Session, arguments []value) (value, error) {
		return wrap(session.GetSequenceValue(types.OID(getOptional(arguments, 0, null).Int())))
	}
	define("currval(regclass) int8 volatile", getValue)
	define("lastval() int8 volatile", getValue)
	defineOptional("setval(regclass, int8 [bool]) int8 volatile", func(session Session, arguments []value) (value, error) {
		isCalled := getOptional(arguments, 2, types.NewBool(true)).Bool()
		return arguments[1], session.SetSequenceValue(types.OID(arguments[0].Int()), arguments[1].Int(), isCalled)
	})
}

// ResetValuePrefix, before the name of a parameter, names the value that RESET gives it.
const ResetValuePrefix = "spate.reset."

func defineSettingFunctions() {
	defineOptional("current_setting(text [bool]) text stable", getSetting)
	define("set_config(text, text, bool) text volatile nonstrict", func(session Session, arguments []value) (value, error) {
		if arguments[0].IsNull() {
			return null, sqlerr.New(sqlerr.NullValueNotAllowed, "SET requires parameter name")
		}
		text := arguments[1].Text()
		if arguments[1].IsNull() {
			text, _ = session.GetSetting(ResetValuePrefix + arguments[0].Text())
		}
		if err := session.SetSetting(arguments[0].Text(), text, arguments[2].Bool()); err != nil {
			return null, err
		}
		return getSetting(session, arguments[:1])
	})
	defineEach("current_database current_catalog", "T() name stable", func(session Session, _ []value) (value, error) {
		return types.NewText(session.GetDatabaseName()), nil
	})
	define("version() text stable", func(session Session, _ []value) (value, error) {
		version, _ := session.GetSetting("server_version")
		return types.NewText("PostgreSQL " + version + " on Spate"), nil
	})
}

func getSetting(session Session, arguments []value) (value, error) {
	setting, found := session.GetSetting(arguments[0].Text())
	switch {
	case found:
		return types.NewText(setting), nil
	case getOptional(arguments, 1, null).Bool():
		return null, nil
	}
	return null, sqlerr.New(sqlerr.UndefinedObject, `unrecognized configuration parameter "%s"`, arguments[0].Text())
}

func defineRandomFunctions() {
	define("random() float8 random", func(Session, []value) (value, error) { return types.NewFloat(rand.Float64()), nil })
	defineEach("int4 int8", "random(T, T) T random", func(_ Session, lower, upper value) (value, error) {
		if lower.Int() > upper.Int() {
			return null, sqlerr.New(sqlerr.InvalidParameterValue, "lower bound must be less than or equal to upper bound")
		}
		if count := uint64(upper.Int()-lower.Int()) + 1; count != 0 {
			return types.NewInt(lower.Int() + int64(rand.Uint64N(count))), nil
		}
		return types.NewInt(int64(rand.Uint64())), nil
	})
	defineEach("gen_random_uuid uuidv4", "T() uuid random", func(Session, []value) (value, error) { return newUUID(4, nil), nil })
	define("uuidv7() uuid volatile", func(Session, []value) (value, error) {
		// 48 bits of milliseconds, the version, and 12 bits of the fraction of a millisecond.
		ticks := advanceUUIDClock(time.Now())
		return newUUID(7, binary.BigEndian.AppendUint64(nil, ticks>>12<<16|ticks&0xfff)), nil
	})
}

// uuidClock is the time of the latest uuidv7 of this process, in 1/4096 of a millisecond.
var uuidClock atomic.Uint64

// advanceUUIDClock returns now in the unit of uuidClock, or the next value of that if it is later.
func advanceUUIDClock(now time.Time) uint64 {
	nanoseconds := uint64(now.UnixNano())
	for {
		previous := uuidClock.Load()
		if ticks := max(previous+1, nanoseconds/1e6<<12|nanoseconds%1e6<<12/1e6); uuidClock.CompareAndSwap(previous, ticks) {
			return ticks
		}
	}
}

// newUUID completes prefix with random bytes and sets the version and variant bits.
func newUUID(version byte, prefix []byte) value {
	data := make([]byte, 16)
	cryptorand.Read(data[copy(data, prefix):])
	data[6], data[8] = data[6]&0x0f|version<<4, data[8]&0x3f|0x80
	return types.NewBytes(data)
}
