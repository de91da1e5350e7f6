package main

import (
	"fmt"

	"github.com/lorimer-scheduling/termraft/internal/input"
)

// decimalValue is the value of every integer flag. Those of package pflag read "010" as octal.
type decimalValue[T input.Integer] struct{ target *T }

func newDecimalValue[T input.Integer](target *T, defaultValue T) *decimalValue[T] {
	*target = defaultValue
	return &decimalValue[T]{target: target}
}

func (v *decimalValue[T]) Set(text string) (err error) {
	*v.target, err = input.ParseDecimal[T](text)
	return err
}

func (v *decimalValue[T]) String() string { return fmt.Sprint(*v.target) }

func (*decimalValue[T]) Type() string { return "int" }

// listValue is the value of every list flag. Those of package pflag read one CSV record, and so drop all lines but the
// first. The first use of the flag replaces the default, and a repetition appends.
type listValue[T input.Integer | string] struct {
	target    *[]T
	parseList func(text string) ([]T, error)
	isSet     bool
}

func newDecimalListValue[T input.Integer](target *[]T) *listValue[T] {
	return &listValue[T]{target: target, parseList: input.ParseDecimalList[T]}
}

func newStringListValue(target *[]string, defaultValues ...string) *listValue[string] {
	*target = defaultValues
	parseList := func(text string) ([]string, error) { return input.SplitList(text), nil }
	return &listValue[string]{target: target, parseList: parseList}
}

func (v *listValue[T]) Set(text string) error {
	values, err := v.parseList(text)
	if err != nil {
		return err
	}
	if !v.isSet {
		*v.target = nil
	}
	*v.target = append(*v.target, values...)
	v.isSet = true
	return nil
}

func (v *listValue[T]) String() string { return joinValues(*v.target, ",") }

// Type has "Slice" in its result, by which the shell completion recognizes a flag that may be repeated.
func (*listValue[T]) Type() string { return "stringSlice" }
