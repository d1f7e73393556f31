package builtin

import (
	"crypto/hmac"
	"crypto/md5"
	"crypto/rand"
	"crypto/sha1"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/base64"
	"fmt"
	"hash"
	"regexp"
	"strconv"
	"strings"

	"golang.org/x/crypto/blowfish" //nolint:staticcheck // bcrypt is defined on it, and package bcrypt accepts no salt

	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

const (
	maxRandomBytes = 1024

	defaultBcryptCost, minBcryptCost, maxBcryptCost = 6, 4, 31
	bcryptSaltBytes                                 = 16
)

var (
	hashAlgorithms = map[string]func() hash.Hash{
		"md5": md5.New, "sha1": sha1.New, "sha224": sha256.New224, "sha256": sha256.New, "sha384": sha512.New384, "sha512": sha512.New,
	}
	bcryptEncoding = base64.NewEncoding("./ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789").WithPadding(base64.NoPadding)
	bcryptSetting  = regexp.MustCompile(`^(\$2a\$(\d\d)\$)([./A-Za-z0-9]{22})`)
)

// The functions of the extension pgcrypto call these.
func init() {
	defineEach("text bytea", "spate_digest(T, text) bytea", func(_ Session, data, algorithm value) (value, error) {
		return computeDigest(data, algorithm, func(newHash func() hash.Hash) hash.Hash { return newHash() })
	})
	defineEach("text bytea", "spate_hmac(T, T, text) bytea", func(_ Session, arguments []value) (value, error) {
		return computeDigest(arguments[0], arguments[2], func(newHash func() hash.Hash) hash.Hash { return hmac.New(newHash, arguments[1].Bytes()) })
	})
	define("spate_gen_random_bytes(int4) bytea random", func(_ Session, count value) (value, error) {
		if count.Int() < 1 || count.Int() > maxRandomBytes {
			return null, sqlerr.New(sqlerr.ExternalRoutineInvocationException, "length %d is not between 1 and %d", count.Int(), maxRandomBytes)
		}
		return types.NewBytes(newRandomBytes(int(count.Int()))), nil
	})
	defineOptional("spate_gen_salt(text [int4]) text random", generateSalt)
	define("spate_crypt(text, text) text", hashPassword)
}

func computeDigest(data, algorithm value, start func(newHash func() hash.Hash) hash.Hash) (value, error) {
	newHash := hashAlgorithms[strings.ToLower(algorithm.Text())]
	if newHash == nil {
		return null, sqlerr.NewUnsupported(`hash algorithm "%s"`, algorithm.Text())
	}
	digest := start(newHash)
	digest.Write(data.Bytes())
	return types.NewBytes(digest.Sum(nil)), nil
}

func newRandomBytes(count int) []byte {
	data := make([]byte, count)
	rand.Read(data)
	return data
}

func generateSalt(_ Session, arguments []value) (value, error) {
	if !strings.EqualFold(arguments[0].Text(), "bf") {
		return null, sqlerr.NewUnsupported(`salt algorithm "%s"`, arguments[0].Text()).WithHint(`Use "bf".`)
	}
	cost := getOptional(arguments, 1, newInt(defaultBcryptCost)).Int()
	if cost < minBcryptCost || cost > maxBcryptCost {
		return null, sqlerr.New(sqlerr.InvalidParameterValue, "gen_salt: iteration count %d is not between %d and %d", cost, minBcryptCost, maxBcryptCost)
	}
	return types.NewText(fmt.Sprintf("$2a$%02d$%s", cost, bcryptEncoding.EncodeToString(newRandomBytes(bcryptSaltBytes)))), nil
}

// hashPassword is bcrypt with the cost and salt at the start of setting.
func hashPassword(session Session, password, setting value) (value, error) {
	match := bcryptSetting.FindStringSubmatch(setting.Text())
	if match == nil {
		return null, sqlerr.NewUnsupported(`crypt with a salt that is not of algorithm "bf"`)
	}
	cost, _ := strconv.Atoi(match[2])
	salt, err := bcryptEncoding.DecodeString(match[3])
	if err != nil || cost < minBcryptCost || cost > maxBcryptCost {
		return null, sqlerr.New(sqlerr.InvalidParameterValue, "invalid salt")
	}
	key := []byte(password.Text() + "\x00")
	cipher, err := blowfish.NewSaltedCipher(key, salt)
	if err != nil {
		return null, err
	}
	steps := stepCounter{session: session}
	for range int64(1) << cost {
		if !steps.addSteps(cancellationInterval) {
			return null, steps.err
		}
		blowfish.ExpandKey(key, cipher)
		blowfish.ExpandKey(salt, cipher)
	}
	const encryptionCount = 64
	text := []byte("OrpheanBeholderScryDoubt")
	for start := 0; start < len(text); start += blowfish.BlockSize {
		for range encryptionCount {
			cipher.Encrypt(text[start:], text[start:])
		}
	}
	return types.NewText(match[1] + bcryptEncoding.EncodeToString(salt) + bcryptEncoding.EncodeToString(text[:len(text)-1])), nil
}
