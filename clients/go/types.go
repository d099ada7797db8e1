package viewsync

import (
	"encoding"
	"encoding/json"
	"fmt"
	"reflect"
)

// checkType refuses a type that encoding/json would change without a word. A member that got such a state from a
// snapshot would differ from the rest.
func checkType(t reflect.Type, seen map[reflect.Type]bool) error {
	switch reflect.New(t).Interface().(type) {
	case json.Unmarshaler, encoding.TextUnmarshaler:
		return nil
	}
	if seen[t] {
		return nil
	}
	seen[t] = true
	switch t.Kind() {
	case reflect.Array, reflect.Map, reflect.Pointer, reflect.Slice:
		return checkType(t.Elem(), seen)
	case reflect.Chan, reflect.Func, reflect.Interface:
		return fmt.Errorf("viewsync: JSON cannot carry a %v unchanged: use a concrete type", t)
	case reflect.Struct:
		for field := range t.Fields() {
			if field.Tag.Get("json") == "-" {
				continue
			} else if !field.IsExported() && !(field.Anonymous && field.Type.Kind() == reflect.Struct) {
				return fmt.Errorf("viewsync: JSON would leave out %v.%s: export it", t, field.Name)
			} else if err := checkType(field.Type, seen); err != nil {
				return err
			}
		}
	}
	return nil
}
