// Package failure ends a compilation with a panic, which Catch turns into an error.
package failure

import "spate/internal/sql/sqlerr"

// Failure is the argument of a panic that ends a compilation.
type Failure struct{ Err error }

// Catch runs compile and returns the error with which it failed, if any.
func Catch(compile func()) (err error) {
	defer func() {
		switch recovered := recover().(type) {
		case nil:
		case Failure:
			err = recovered.Err
		default:
			panic(recovered)
		}
	}()
	compile()
	return nil
}

func RaiseIfError(err error) {
	if err != nil {
		panic(Failure{err})
	}
}

func Must[T any](value T, err error) T {
	RaiseIfError(err)
	return value
}

// New returns the argument of panic that ends compilation with an error.
func New(code sqlerr.Code, format string, arguments ...any) Failure {
	return Failure{sqlerr.New(code, format, arguments...)}
}

func NewUnsupported(format string, arguments ...any) Failure {
	return Failure{sqlerr.NewUnsupported(format, arguments...)}
}
