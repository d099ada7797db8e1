package viewsync

// What a value holds, in a form that later changes to it leave alone. It shows whether a copy is faithful.

import (
	"cmp"
	"errors"
	"fmt"
	"hash/fnv"
	"maps"
	"math"
	"reflect"
	"slices"
	"strconv"
	"time"
)

// As deep as encoding/json reads.
const mostDepth = 10_000

// A place is a hash of the fields, keys and indexes that lead to a value. Snapshots store places, so it may never change.
type place uint64

func (p place) number(n uint64) place {
	mixed := uint64(p)*0x100000001b3 + n + 1
	for range 3 {
		mixed = (mixed ^ mixed>>31) * 0x9e3779b97f4a7c15
	}
	return place(mixed)
}

func (p place) text(s string) place {
	hash := fnv.New64a()
	hash.Write([]byte(s))
	return p.number(hash.Sum64())
}

// Patches put back what JSON loses.
type patches struct {
	// For each pointer, map or slice that is in several places, those places.
	Links [][]place `json:"links,omitempty"`
	// NaN and the infinities.
	Numbers map[place]string `json:"numbers,omitempty"`
}

func (p patches) apply(root any) {
	if p.Links == nil && p.Numbers == nil {
		return
	}
	kept := map[place]*reflect.Value{}
	for _, link := range p.Links {
		first := new(reflect.Value)
		for _, at := range link {
			kept[at] = first
		}
	}
	walker{edits: true, visit: func(v reflect.Value, at place) {
		if text, has := p.Numbers[at]; has && v.CanFloat() {
			number, _ := strconv.ParseFloat(text, 64)
			v.SetFloat(number)
		} else if first := kept[at]; first != nil && first.IsValid() {
			v.Set(first.Convert(v.Type()))
		} else if first != nil {
			*first = reflect.ValueOf(v.Interface())
		}
	}}.walk(reflect.ValueOf(root), 0, 0)
}

func (p patches) clearNumbers(root any) {
	zeros := maps.Clone(p.Numbers)
	for at := range zeros {
		zeros[at] = "0"
	}
	patches{Numbers: zeros}.apply(root)
}

// The memory that a pointer, a map or a slice refers to.
type span struct {
	start, size uintptr
	kind        reflect.Kind
	of          reflect.Type
}

type outline struct {
	patches
	// Of every value, with its place.
	sum place
	// Memory that is shared in a way that no link restores.
	overlap error
}

func outlineOf(root any) *outline {
	o, spans := &outline{}, map[span][]place{}
	walker{visit: func(v reflect.Value, at place) {
		o.sum += content(v, at)
		if v.CanFloat() && (math.IsNaN(v.Float()) || math.IsInf(v.Float(), 0)) {
			if o.Numbers == nil {
				o.Numbers = map[place]string{}
			}
			o.Numbers[at] = fmt.Sprint(v.Float())
		} else if size := sizeBehind(v); size > 0 {
			memory := span{v.Pointer(), size, v.Kind(), v.Type().Elem()}
			spans[memory] = append(spans[memory], at)
		}
	}}.walk(reflect.ValueOf(root), 0, 0)
	var end uintptr
	for _, memory := range slices.SortedFunc(maps.Keys(spans), func(a, b span) int { return cmp.Compare(a.start, b.start) }) {
		if memory.start < end {
			o.overlap = fmt.Errorf("viewsync: a %v of %v points into another value: keep an index or a copy", memory.kind, memory.of)
		}
		if end = memory.start + memory.size; len(spans[memory]) > 1 {
			o.Links = append(o.Links, spans[memory])
		}
	}
	return o
}

var errChanged = errors.New("viewsync: JSON would change a value: look for text that is not UTF-8, " +
	"a time in a zone with summer time, a pointer to nil, or a MarshalJSON that leaves something out")

// checkCopy makes sure that the data, with the outline's patches, gives back the value that was outlined.
func checkCopy[T any](live *outline, data []byte) error {
	return cmp.Or(live.overlap, guarded(func() error {
		copied, err := decode[T](data, live.patches)
		if err == nil && outlineOf(&copied).sum != live.sum {
			return errChanged
		}
		return err
	}))
}

func sizeBehind(v reflect.Value) uintptr {
	switch kind := v.Kind(); {
	case kind == reflect.Slice:
		return uintptr(v.Len()) * v.Type().Elem().Size()
	case kind == reflect.Pointer && !v.IsNil():
		return v.Type().Elem().Size()
	case kind == reflect.Map && !v.IsNil():
		return 1
	}
	return 0
}

// content hashes what a value holds apart from its parts.
func content(v reflect.Value, at place) place {
	switch {
	case v.CanInt():
		return at.number(uint64(v.Int()))
	case v.CanUint():
		return at.number(v.Uint())
	case v.CanFloat() && v.Float() != 0 && !math.IsNaN(v.Float()):
		return at.number(math.Float64bits(v.Float()))
	case v.Kind() == reflect.String:
		return at.text(v.String())
	case v.Kind() == reflect.Bool && v.Bool():
		return at.number(1)
	case isBytes(v.Type()) && !hasOwnJSON(v.Type()):
		return at.text(string(v.Bytes()))
	case v.Type() == reflect.TypeFor[time.Time]():
		moment := v.Interface().(time.Time)
		_, offset := moment.Zone()
		if _, end := moment.ZoneBounds(); !end.IsZero() && moment.Location() != time.Local {
			at = at.text("its zone's offset changes")
		}
		return at.number(uint64(moment.Unix())).number(uint64(moment.Nanosecond())).number(uint64(offset))
	}
	return at
}

func isBytes(t reflect.Type) bool {
	return t.Kind() == reflect.Slice && t.Elem().Kind() == reflect.Uint8
}

// A walker visits a value, and then each of its parts.
type walker struct {
	visit func(reflect.Value, place)
	// Whether visit sets values.
	edits bool
}

func (w walker) walk(v reflect.Value, at place, depth int) {
	if depth > mostDepth {
		panic("JSON cannot carry a value that contains itself")
	}
	w.visit(v, at)
	switch v.Kind() {
	case reflect.Pointer:
		if !v.IsNil() {
			w.walk(v.Elem(), at.number(0), depth+1)
		}
	case reflect.Array, reflect.Slice:
		for i := 0; i < v.Len() && !isBytes(v.Type()); i++ {
			w.walk(v.Index(i), at.number(uint64(i)), depth+1)
		}
	case reflect.Struct:
		for i := range v.NumField() {
			if field := v.Type().Field(i); isCarried(field) {
				w.walk(v.Field(i), at.text(field.Name), depth+1)
			}
		}
	case reflect.Map:
		var within place
		keys := walker{visit: func(v reflect.Value, at place) { within += content(v, at) }}
		item := reflect.New(v.Type().Elem()).Elem()
		for entry := v.MapRange(); entry.Next(); {
			within = 0
			keys.walk(entry.Key(), at, depth+1)
			item.SetIterValue(entry)
			if w.walk(item, within, depth+1); w.edits {
				v.SetMapIndex(entry.Key(), item)
			}
		}
	}
}
