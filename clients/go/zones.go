package viewsync

// JSON gives a time the machine's zone if its offset fits, so replicas in different zones would read it differently.
// A command with such a time is sent only if all Go members have one zone, and it names that zone.

import (
	"errors"
	"fmt"
	"reflect"
	"sync"
	"time"
)

var (
	errZonesDiffer = errors.New("the Go replicas have different time zones: give all one TZ, or send times in UTC")
	errOtherZone   = errors.New("its times were meant for another time zone: give all Go replicas one TZ")
)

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
