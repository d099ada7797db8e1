package viewsync

// JSON gives a time the machine's zone if its offset fits, so replicas in different zones would read it differently.
// So the program declares its zone, and a process in another cannot join. A command with such a time names the zone,
// so that a later program with another cannot replay it.

import (
	"errors"
	"fmt"
	"reflect"
	"slices"
	"sync"
	"time"
)

var errOtherZone = errors.New("its times were meant for another time zone: give all Go replicas one TZ, and declare it with InZone")

// holdsTime looks at unexported fields too, since a type's own JSON methods may decode a time into one.
func holdsTime[T any]() bool {
	seen := map[reflect.Type]bool{}
	var visit func(reflect.Type)
	visit = func(t reflect.Type) {
		if seen[t] {
			return
		}
		switch seen[t] = true; t.Kind() {
		case reflect.Map:
			visit(t.Key())
			visit(t.Elem())
		case reflect.Pointer, reflect.Array, reflect.Slice:
			visit(t.Elem())
		case reflect.Struct:
			for field := range t.Fields() {
				visit(field.Type)
			}
		}
	}
	visit(reflect.TypeFor[T]())
	return seen[reflect.TypeFor[time.Location]()] // which a type that is defined as a time.Time has too
}

// checkProcessZone compares rules, since a zone from /etc/localtime has no name.
func checkProcessZone(own *time.Location, name string) error {
	declared, err := time.LoadLocation(name)
	if err != nil {
		return fmt.Errorf("viewsync: InZone: %w", err)
	} else if declared == time.Local {
		return errors.New(`viewsync: InZone needs a name that means the same on every machine, such as "Europe/Berlin"`)
	}
	for at := (time.Time{}); at.Year() < 2100; {
		const rule = "MST -07:00:00"
		here, there := at.In(own), at.In(declared)
		if here.Format(rule) != there.Format(rule) {
			return fmt.Errorf("viewsync: the state or a command holds a time.Time, so all replicas need one time zone, "+
				"and this process's is not %s: set TZ=%[1]s or, if the group has run in another zone, declare that with InZone", declared)
		}
		at = slices.MinFunc([]time.Time{nextChange(here), nextChange(there)}, time.Time.Compare)
	}
	return nil
}

// nextChange is always later. The end of a zone's bounds is not, on the last day of a leap year beyond its table.
func nextChange(at time.Time) time.Time {
	if _, end := at.ZoneBounds(); end.After(at) {
		return end
	} else if end.IsZero() {
		return at.AddDate(3000, 0, 0)
	}
	return at.Add(time.Hour)
}

// localZone is a digest of the zone's offsets in one past year, which a new database of zones will not change.
var localZone = sync.OnceValue(func() string {
	var offsets []byte
	for at := time.Date(2025, 1, 1, 0, 0, 0, 0, time.UTC); at.Year() == 2025; at = at.Add(time.Hour) {
		_, offset := at.Local().Zone()
		offsets = fmt.Appendln(offsets, offset)
	}
	return shortHash(offsets)[:8]
})

// dependsOnZone takes a pointer to a value that has just been decoded.
func dependsOnZone(root any) (depends bool) {
	changeEach(reflect.ValueOf(root).Elem(), func(v reflect.Value) {
		if v.Type() == timeType && v.CanInterface() {
			zone := v.Interface().(time.Time).Location()
			depends = depends || zone == time.Local || zone.String() == ""
		}
	})
	return depends
}

// checkZone refuses a value that replicas in that zone may have read otherwise.
func checkZone(root any, zone string) error {
	if zone != "" && zone != localZone() && dependsOnZone(root) {
		return errOtherZone
	}
	return nil
}
