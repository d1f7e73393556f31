package builtin

import (
	"crypto/md5"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/base64"
	"encoding/hex"
	"fmt"
	"hash"
	"hash/crc32"
	"slices"
	"strings"
	"unicode/utf8"

	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

func init() {
	defineEach("text bytea", "md5(T) text", func(_ Session, data value) (value, error) {
		digest := md5.Sum(data.Bytes())
		return types.NewText(hex.EncodeToString(digest[:])), nil
	})
	for name, newHash := range map[string]func() hash.Hash{"sha224": sha256.New224, "sha256": sha256.New, "sha384": sha512.New384, "sha512": sha512.New} {
		define(name+"(bytea) bytea", func(_ Session, data value) (value, error) {
			digest := newHash()
			digest.Write(data.Bytes())
			return types.NewBytes(digest.Sum(nil)), nil
		})
	}
	for name, polynomial := range map[string]uint32{"crc32": crc32.IEEE, "crc32c": crc32.Castagnoli} {
		define(name+"(bytea) int8", func(_ Session, data value) (value, error) {
			return types.NewInt(int64(crc32.Checksum(data.Bytes(), crc32.MakeTable(polynomial)))), nil
		})
	}
	define("encode(bytea, text) text", encodeBytes)
	define("decode(text, text) bytea", decodeBytes)
	defineEach("convert_to(text,name)bytea convert_from(bytea,name)text", "T stable", func(_ Session, data, encoding value) (value, error) {
		if name := strings.ReplaceAll(types.FoldCase(encoding.Text()), "-", ""); name != "utf8" && name != "unicode" {
			return null, sqlerr.NewUnsupported(`encoding "%s"`, encoding.Text())
		}
		return data, types.ValidateEncoding(data.Text())
	})
	define("reverse(bytea) bytea", func(_ Session, data value) (value, error) {
		reversed := slices.Clone(data.Bytes())
		slices.Reverse(reversed)
		return types.NewBytes(reversed), nil
	})
	define("get_byte(bytea, int4) int4", func(_ Session, data, index value) (value, error) {
		if err := checkByteIndex(data, index); err != nil {
			return null, err
		}
		return newInt(int(data.Bytes()[index.Int()])), nil
	})
	define("set_byte(bytea, int4, int4) bytea", func(_ Session, arguments []value) (value, error) {
		if err := checkByteIndex(arguments[0], arguments[1]); err != nil {
			return null, err
		}
		data := slices.Clone(arguments[0].Bytes())
		data[arguments[1].Int()] = byte(arguments[2].Int())
		return types.NewBytes(data), nil
	})
}

func checkByteIndex(data, index value) error {
	if index.Int() < 0 || index.Int() >= int64(len(data.Bytes())) {
		return sqlerr.New(sqlerr.ArraySubscriptError, "index %d out of valid range, 0..%d", index.Int(), len(data.Bytes())-1)
	}
	return nil
}

func newEncodingError(encoding value) error {
	return sqlerr.New(sqlerr.InvalidParameterValue, `unrecognized encoding: "%s"`, encoding.Text())
}

func encodeBytes(_ Session, data, encoding value) (value, error) {
	var text []byte
	switch types.FoldCase(encoding.Text()) {
	case "hex":
		text = hex.AppendEncode(nil, data.Bytes())
	case "base64":
		const bytesPerLine = 57
		for line := range slices.Chunk(data.Bytes(), bytesPerLine) {
			if text = base64.StdEncoding.AppendEncode(text, line); len(line) == bytesPerLine {
				text = append(text, '\n')
			}
		}
	case "escape":
		for _, character := range data.Bytes() {
			switch {
			case character == 0 || character >= utf8.RuneSelf:
				text = fmt.Appendf(text, `\%03o`, character)
			case character == '\\':
				text = append(text, `\\`...)
			default:
				text = append(text, character)
			}
		}
	default:
		return null, newEncodingError(encoding)
	}
	return types.NewBytes(text), types.CheckValueSize(int64(len(text)))
}

func decodeBytes(_ Session, text, encoding value) (value, error) {
	switch types.FoldCase(encoding.Text()) {
	case "hex":
		return types.DecodeHex(text.Text())
	case "escape":
		return types.DecodeEscaped(text.Text())
	case "base64":
		data, err := base64.StdEncoding.DecodeString(strings.NewReplacer(" ", "", "\t", "").Replace(text.Text()))
		if err != nil {
			return null, sqlerr.New(sqlerr.InvalidParameterValue, "invalid base64 sequence: %s", err)
		}
		return types.NewBytes(data), nil
	}
	return null, newEncodingError(encoding)
}
