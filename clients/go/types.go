package viewsync

import (
	"cmp"
	"encoding"
	"encoding/json"
	"fmt"
	"maps"
	"reflect"
	"runtime"
	"slices"
	"strings"
)

// A typeCheck refuses a type that encoding/json would change without a word. A member that got such a state from a
// snapshot would differ from the rest.
type typeCheck struct {
	isState bool
	// Within a map's value, encoding/json calls no method that has a pointer receiver.
	isInMap bool
	seen    map[placedType]bool
}

type placedType struct {
	reflect.Type
	isInMap bool
}

func checkType[T any](isState bool) error {
	return typeCheck{isState: isState, seen: map[placedType]bool{}}.check(reflect.TypeFor[T]())
}

func (c typeCheck) check(t reflect.Type) error {
	if c.seen[placedType{t, c.isInMap}] {
		return nil
	}
	c.seen[placedType{t, c.isInMap}] = true
	if field, is := borrowsJSON(t); is {
		return fmt.Errorf("viewsync: JSON would keep only the embedded %s of a %v: give that field a name", field, t)
	} else if !hasOwnJSON(t) {
		return c.checkParts(t)
	}
	writesItself := t.Implements(reflect.TypeFor[json.Marshaler]()) || t.Implements(reflect.TypeFor[encoding.TextMarshaler]())
	if c.isInMap && !writesItself && c.checkParts(t) != nil {
		return fmt.Errorf("viewsync: JSON would not use the methods of a %v in a map: keep a pointer to it there", t)
	}
	return nil
}

func (c typeCheck) checkParts(t reflect.Type) error {
	switch t.Kind() {
	case reflect.Map:
		if !isKey(t.Key()) {
			return fmt.Errorf("viewsync: JSON cannot carry the keys of a %v: use strings or integers", t)
		}
		c.isInMap = true
		return c.check(t.Elem())
	case reflect.Array, reflect.Pointer, reflect.Slice:
		c.isInMap = c.isInMap && t.Kind() == reflect.Array
		return c.check(t.Elem())
	case reflect.Chan, reflect.Func, reflect.Interface, reflect.Complex64, reflect.Complex128, reflect.UnsafePointer:
		return fmt.Errorf("viewsync: JSON cannot carry a %v unchanged: use a concrete type", t)
	case reflect.Struct:
		return c.checkFields(t, map[string]bool{})
	}
	return nil
}

// JSON puts the fields of an embedded struct beside those of the outer one, so they share `names`.
func (c typeCheck) checkFields(t reflect.Type, names map[string]bool) (err error) {
	for field := range t.Fields() {
		name, inner := nameInJSON(field)
		if inner != nil {
			name = inner.String()
		}
		switch {
		case field.Tag.Get("json") == "-" && !c.isState:
			continue
		case !isCarried(field):
			return fmt.Errorf(`viewsync: JSON would leave out %v.%s: export it, without json:"-"`, t, field.Name)
		case names[name]:
			return fmt.Errorf("viewsync: JSON would confuse %v.%s with another field of that name: give it a json tag", t, field.Name)
		case c.isState && field.Type.Kind() == reflect.Map && omitsEmpty(field):
			return fmt.Errorf("viewsync: JSON would turn an empty %v.%s into nil: take omitempty off it", t, field.Name)
		}
		if names[name] = true; inner != nil {
			embedded := c
			embedded.isInMap = c.isInMap && field.Type == inner
			err = cmp.Or(err, embedded.checkFields(inner, names))
		} else {
			err = cmp.Or(err, c.check(field.Type))
		}
	}
	return err
}

// nameInJSON also gives the type of an embedded struct, if JSON has its fields in place of the name.
func nameInJSON(field reflect.StructField) (name string, flattened reflect.Type) {
	name, _, _ = strings.Cut(field.Tag.Get("json"), ",")
	inner := field.Type
	if inner.Kind() == reflect.Pointer {
		inner = inner.Elem()
	}
	if field.Anonymous && name == "" && inner.Kind() == reflect.Struct {
		flattened = inner
	}
	return cmp.Or(name, field.Name), flattened
}

func omitsEmpty(field reflect.StructField) bool {
	return strings.Contains(field.Tag.Get("json"), ",omitempty")
}

// A Python client that cannot parse a command finds its end only if no later text is longer than this.
const mostOmitsBytes = 200

// The JSON names of the fields within a type, and of those that are left out when they are zero.
type fieldNames struct{ all, omits []string }

func fieldNamesOf[T any]() fieldNames {
	isOmitted := namesIn(reflect.TypeFor[T](), map[reflect.Type]bool{}, map[string]bool{})
	all := slices.Sorted(maps.Keys(isOmitted))
	return fieldNames{all, slices.DeleteFunc(append([]string{}, all...), func(name string) bool { return !isOmitted[name] })}
}

func (n fieldNames) omitsInMessage() *string {
	if len(n.all) == 0 {
		return nil
	} else if list := strings.Join(n.omits, ","); len(list) <= mostOmitsBytes {
		return &list
	}
	return new("*")
}

// checkDefaults refuses JSON from Python if a field that it has left out would become zero.
func (n fieldNames) checkDefaults(what string, leftOut []string) error {
	for _, name := range leftOut {
		if slices.ContainsFunc(n.all, func(own string) bool { return strings.EqualFold(own, name) }) {
			return fmt.Errorf("a %s leaves out the field %q, which is not zero: take omit_defaults off its Python class", what, name)
		}
	}
	return nil
}

// namesIn gives the JSON name of every field within a type, and whether any such field is left out when it is zero.
func namesIn(t reflect.Type, seen map[reflect.Type]bool, names map[string]bool) map[string]bool {
	if seen[t] || hasOwnJSON(t) {
		return names
	}
	switch seen[t] = true; t.Kind() {
	case reflect.Pointer, reflect.Array, reflect.Slice, reflect.Map:
		namesIn(t.Elem(), seen, names)
	case reflect.Struct:
		for _, it := range fieldsOf(t) {
			names[it.step] = names[it.step] || strings.Contains(t.Field(it.index).Tag.Get("json"), ",omit")
			namesIn(t.Field(it.index).Type, seen, names)
		}
	}
	return names
}

func isCarried(field reflect.StructField) bool {
	return field.Tag.Get("json") != "-" && (field.IsExported() || field.Anonymous && field.Type.Kind() == reflect.Struct)
}

func has[Methods any](t reflect.Type) bool {
	return reflect.PointerTo(t).Implements(reflect.TypeFor[Methods]())
}

func hasOwnJSON(t reflect.Type) bool {
	return (has[json.Marshaler](t) || has[encoding.TextMarshaler](t)) && (has[json.Unmarshaler](t) || has[encoding.TextUnmarshaler](t))
}

func isKey(t reflect.Type) bool {
	if key := reflect.Zero(t); key.CanInt() || key.CanUint() || key.Kind() == reflect.String {
		return true
	}
	return t.Implements(reflect.TypeFor[encoding.TextMarshaler]()) && has[encoding.TextUnmarshaler](t)
}

// borrowsJSON finds an embedded field whose promoted method would stand for the struct's other fields too.
func borrowsJSON(t reflect.Type) (string, bool) {
	if t.Kind() != reflect.Struct || t.NumField() < 2 {
		return "", false
	}
	for _, verb := range []string{"Marshal", "Unmarshal"} {
		method := verb + "JSON"
		if len(methodsNamed(t, method)) == 0 {
			method = verb + "Text"
		}
		for field := range t.Fields() {
			if field.Anonymous && len(methodsNamed(field.Type, method)) > 0 && isPromoted(methodsNamed(t, method)) {
				return field.Name, true
			}
		}
	}
	return "", false
}

func methodsNamed(t reflect.Type, name string) (found []reflect.Method) {
	for _, receiver := range []reflect.Type{t, reflect.PointerTo(t)} {
		if method, has := receiver.MethodByName(name); has {
			found = append(found, method)
		}
	}
	return found
}

// Reflection does not tell a promoted method from a declared one, but only the second has a source file.
func isPromoted(methods []reflect.Method) bool {
	for _, method := range methods {
		code := method.Func.Pointer()
		if file, _ := runtime.FuncForPC(code).FileLine(code); file != "<autogenerated>" {
			return false
		}
	}
	return len(methods) > 0
}
