package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// defectVariable is the environment variable that names the active defect of a test binary. One binary serves many
// defects, because a build takes far longer than the test that catches one.
const defectVariable = "TERMRAFT_DEFECT"

// variant is a copy of a function with one defect.
type variant struct {
	packageName string
	// dispatch calls the copy if the defect is active. It belongs at bodyOffset in the unmodified source.
	dispatch    string
	bodyOffset  int
	declaration string
}

// buildVariant returns nil if d is not within one function that can pass on all its parameters. Such a defect needs a
// binary of its own. The copy's name includes index.
func (d *defect) buildVariant(source string, index int) (*variant, error) {
	mutated, err := d.apply(source)
	if err != nil {
		return nil, err
	}
	file, err := parser.ParseFile(token.NewFileSet(), d.file, source, parser.SkipObjectResolution)
	if err != nil {
		return nil, err
	}
	getOffset := func(position token.Pos) int { return int(position - file.FileStart) }
	start := strings.Index(source, d.original)
	for _, declaration := range file.Decls {
		f, ok := declaration.(*ast.FuncDecl)
		if !ok || f.Body == nil || start <= getOffset(f.Body.Lbrace) || start+len(d.original) > getOffset(f.End()) {
			continue
		}
		name := fmt.Sprint(f.Name.Name, "WithDefect", index)
		call, ok := formatForwardingCall(f, name)
		if !ok {
			break
		}
		// The line directive makes the compiler name the defect if its replacement is invalid.
		text := fmt.Sprintf("\n//line defect %q:1\n", d.name) + source[getOffset(f.Pos()):getOffset(f.Name.Pos())] + name +
			mutated[getOffset(f.Name.End()):getOffset(f.End())+len(mutated)-len(source)] + "\n"
		return &variant{
			packageName: file.Name.Name, declaration: text, bodyOffset: getOffset(f.Body.Lbrace) + 1,
			dispatch: fmt.Sprintf("if activeDefect == %q { %s };", d.name, call),
		}, nil
	}
	return nil, nil
}

// formatForwardingCall returns statements that pass the receiver and parameters of f to name, and return its results.
// It reports false if one of them has no name.
func formatForwardingCall(f *ast.FuncDecl, name string) (string, bool) {
	isComplete := true
	joinNames := func(fields *ast.FieldList) string {
		var names []string
		for _, field := range fields.List {
			isComplete = isComplete && len(field.Names) > 0
			for _, identifier := range field.Names {
				isComplete = isComplete && identifier.Name != "_"
				names = append(names, identifier.Name)
			}
			if _, isVariadic := field.Type.(*ast.Ellipsis); isVariadic && isComplete {
				names[len(names)-1] += "..."
			}
		}
		return strings.Join(names, ", ")
	}
	if f.Recv != nil {
		name = joinNames(f.Recv) + "." + name
	}
	if f.Type.TypeParams != nil {
		name += "[" + joinNames(f.Type.TypeParams) + "]"
	}
	call := name + "(" + joinNames(f.Type.Params) + ")"
	if f.Type.Results == nil {
		return call + "; return", isComplete
	}
	return "return " + call, isComplete
}

// insertVariants returns source with variants in it. The original lines keep their numbers.
func insertVariants(source string, variants []*variant) string {
	slices.SortStableFunc(variants, func(a, b *variant) int { return b.bodyOffset - a.bodyOffset })
	for _, v := range variants {
		source = source[:v.bodyOffset] + v.dispatch + source[v.bodyOffset:] + v.declaration
	}
	return source
}

// overlay maps paths to the contents that replace or add them in a build.
type overlay map[string]string

// buildOverlays returns one overlay with every defect that can be activated at run time, and one for each other defect.
func buildOverlays(defects []defect) (shared overlay, separate map[defect]overlay, err error) {
	shared, separate = overlay{}, map[defect]overlay{}
	sources, variants := map[string]string{}, map[string][]*variant{}
	var errs []error
	for i, d := range defects {
		path := d.getPath()
		content, err := os.ReadFile(path)
		if err != nil {
			return nil, nil, fmt.Errorf("defect %q: %w", d.name, err)
		}
		sources[path] = string(content)
		switch v, err := d.buildVariant(sources[path], i); {
		case err != nil:
			errs = append(errs, fmt.Errorf("defect %q: %w", d.name, err))
		case v == nil:
			separate[d] = overlay{path: strings.Replace(sources[path], d.original, d.replacement, 1)}
		default:
			variants[path] = append(variants[path], v)
			shared[filepath.Join(filepath.Dir(path), "active_defect.go")] = fmt.Sprintf(
				"package %s\nimport \"os\"\nvar activeDefect = os.Getenv(%q)\n", v.packageName, defectVariable)
		}
	}
	for path, list := range variants {
		shared[path] = insertVariants(sources[path], list)
	}
	return shared, separate, errors.Join(errs...)
}

// write stores the files for "go build -overlay" in directory, and returns the path of their index.
func (o overlay) write(directory string) (string, error) {
	replacements := map[string]string{}
	for path, content := range o {
		replacements[path] = filepath.Join(directory, fmt.Sprint(len(replacements), ".go"))
		if err := os.WriteFile(replacements[path], []byte(content), 0o600); err != nil {
			return "", err
		}
	}
	indexPath := filepath.Join(directory, "overlay.json")
	index, err := json.Marshal(map[string]map[string]string{"Replace": replacements})
	return indexPath, errors.Join(err, os.WriteFile(indexPath, index, 0o600))
}
