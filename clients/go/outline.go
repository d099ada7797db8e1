package viewsync

// What a value holds, in a form that later changes to it leave alone. It shows what a copy lacks.

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"hash/maphash"
	"maps"
	"math"
	"reflect"
	"slices"
	"strconv"
	"sync"
	"time"
	"unicode/utf8"
)

// As deep as encoding/json reads.
const mostDepth = 10_000

var (
	timeType = reflect.TypeFor[time.Time]()
	hashSeed = maphash.MakeSeed()
)

// A place is the way to a value from the root, which has no parent.
type place struct {
	parent *place
	step   string
	isKey  bool
	hash   uint64
}

func (p *place) part(step string, isKey bool) *place {
	return &place{p, step, isKey, mix(mix(p.hash, step), isKey)}
}

func mix[T comparable](hash uint64, value T) uint64 {
	return maphash.Comparable(hashSeed, [2]uint64{hash, maphash.Comparable(hashSeed, value)})
}

// within finds the place's own patch in that of the whole value, and adds it if need be.
func (p *place) within(whole **patch) *patch {
	if p.parent == nil {
		if *whole == nil {
			*whole = &patch{}
		}
		return *whole
	}
	outer := p.parent.within(whole)
	table := &outer.Parts
	if p.isKey {
		table = &outer.Keys
	}
	if *table == nil {
		*table = map[string]*patch{}
	}
	if (*table)[p.step] == nil {
		(*table)[p.step] = &patch{}
	}
	return (*table)[p.step]
}

// The memory that a pointer, a map or a slice refers to.
type span struct {
	start, size uintptr
	kind        reflect.Kind
	of          reflect.Type
}

func spanOf(v reflect.Value) span { return span{v.Pointer(), sizeBehind(v), v.Kind(), v.Type().Elem()} }

// The level counts the pointers that lead to a value within its place.
type holder struct {
	at    *place
	level int
	// A slice's capacity beyond its length.
	room int
}

type outline struct {
	// All that JSON loses, and only NaN and the infinities.
	patch, numbers *patch
	// A string that is not UTF-8, if there is any.
	badText string
	// Of every value, with its place.
	sum     uint64
	spans   map[span][]holder
	reaches []reach
	// Memory that is shared in a way that no link restores.
	overlap error
}

// outlineOf takes a pointer to the value.
func outlineOf(root any) *outline {
	whole := reflect.ValueOf(root)
	o := &outline{spans: map[span][]holder{spanOf(whole): nil}}
	o.add(whole.Elem(), &place{}, 0, 0)
	var end uintptr
	links := 0
	for _, memory := range slices.SortedFunc(maps.Keys(o.spans), func(a, b span) int { return cmp.Compare(a.start, b.start) }) {
		if memory.start < end {
			o.overlap = fmt.Errorf("viewsync: a %v of %v points into another value: keep an index or a copy", memory.kind, memory.of)
		}
		if end = memory.start + memory.size; len(o.spans[memory]) > 1 {
			links++
			for _, it := range o.spans[memory] {
				p := it.at.within(&o.patch)
				p.Links = append(p.Links, make([]int, max(0, it.level+1-len(p.Links)))...)
				p.Links[it.level], p.Slice = links, memory.kind == reflect.Slice && it.level == 0
				p.Room = max(p.Room, it.room)
			}
		}
	}
	o.spans = nil
	o.noteArrays()
	return o
}

var errChanged = errors.New("viewsync: JSON would change a value: look for a key with a time that is not in UTC, " +
	"a pointer to nil, or a MarshalJSON that leaves something out")

// checkCopy makes sure that the data, with the outline's patch, gives back the value that was outlined.
func checkCopy[T any](live *outline, data []byte) error {
	return cmp.Or(live.overlap, guarded(func() error {
		copied, err := decode[T](data, cmp.Or(live.patch, &patch{}))
		if err == nil && outlineOf(&copied).sum != live.sum {
			return errChanged
		}
		return err
	}))
}

func (o *outline) add(v reflect.Value, at *place, level, depth int) {
	if depth > mostDepth {
		panic("JSON cannot carry a value that contains itself")
	}
	o.note(v, at, level)
	switch v.Kind() {
	case reflect.Pointer:
		if !v.IsNil() {
			o.add(v.Elem(), at, level+1, depth+1)
		}
	case reflect.Array, reflect.Slice:
		for i := 0; i < v.Len() && !isBytes(v.Type()); i++ {
			o.add(v.Index(i), at.part(strconv.Itoa(i), false), 0, depth+1)
		}
	case reflect.Struct:
		for _, field := range fieldsOf(v.Type()) {
			part, within := v.Field(field.index), at.part(field.step, false)
			if !field.isFlattened {
				o.add(part, within, 0, depth+1)
			} else if o.note(part, within, 0); reflect.Indirect(part).IsValid() {
				o.add(reflect.Indirect(part), at, level, depth+1)
			}
			if field.omitsEmpty && part.Kind() == reflect.Slice && part.Len() == 0 && !part.IsNil() {
				within.within(&o.patch).Empty = true
			}
		}
	case reflect.Map:
		isWritable := isKey(v.Type().Key()) // or else it is within a type that has its own JSON
		for key, item := range v.Seq2() {
			// A key must be found again, so it must come back equal by ==, which sees more than its parts do.
			hash := mix(at.hash, key.Interface())
			step := strconv.FormatUint(hash, 36)
			if o.sum += hash; isWritable {
				step = keyText(key)
			}
			o.add(key, at.part(step, true), 0, depth+1)
			o.add(item, at.part(step, false), 0, depth+1)
		}
	}
}

// note takes in what a value holds apart from its parts.
func (o *outline) note(v reflect.Value, at *place, level int) {
	if sizeBehind(v) > 0 {
		memory, own := spanOf(v), holder{at: at, level: level}
		if v.Kind() == reflect.Slice {
			own.room = v.Cap() - v.Len()
		}
		o.spans[memory] = append(o.spans[memory], own)
	}
	if v.Kind() == reflect.Slice && v.Cap() > 0 && v.Type().Elem().Size() > 0 {
		o.reaches = append(o.reaches, reach{spanOf(v), holder{at, level, v.Cap() - v.Len()}})
	}
	switch kind := v.Kind(); {
	case v.CanInt():
		o.sum += mix(at.hash, v.Int())
	case v.CanUint():
		o.sum += mix(at.hash, v.Uint())
	case v.CanFloat() && (math.IsNaN(v.Float()) || math.IsInf(v.Float(), 0)):
		number := fmt.Sprint(v.Float())
		at.within(&o.patch).Number, at.within(&o.numbers).Number = number, number
		o.sum += mix(at.hash, number)
	case v.CanFloat():
		if o.sum += mix(at.hash, math.Float64bits(v.Float())); v.Float() == 0 && math.Signbit(v.Float()) {
			at.within(&o.patch).Number = "-0" // which omitempty drops
		}
	case kind == reflect.Bool:
		o.sum += mix(at.hash, v.Bool())
	case kind == reflect.String:
		if o.sum += mix(at.hash, v.String()); !utf8.ValidString(v.String()) {
			o.badText, at.within(&o.patch).Text = v.String(), []byte(v.String())
		}
	case isBytes(v.Type()):
		o.noteBytes(v, at)
	case v.Type() == timeType:
		o.noteTime(v.Interface().(time.Time), at)
	case kind == reflect.Pointer || kind == reflect.Map || kind == reflect.Slice:
		o.sum += mix(at.hash, v.IsNil())
	default:
		o.sum += at.hash
	}
}

func (o *outline) noteBytes(v reflect.Value, at *place) {
	if o.sum += mix(mix(at.hash, v.IsNil()), string(v.Bytes())); !hasOwnJSON(v.Type()) {
		return
	}
	if raw, is := reflect.TypeAssert[json.RawMessage](v); is {
		if written, _ := encode(raw); bytes.Equal(written, raw) {
			return
		}
	}
	p := at.within(&o.patch)
	p.Bytes, p.Nil, p.Empty = bytes.Clone(v.Bytes()), v.IsNil(), !v.IsNil() && v.Len() == 0
}

func (o *outline) noteTime(moment time.Time, at *place) {
	name, offset := moment.Zone()
	start, end := moment.ZoneBounds()
	// An offset with no name is what JSON gives, unless it is this machine's. The reader then gets what it would from a command.
	_, local := moment.Local().Zone()
	if zone := moment.Location(); zone == time.Local {
		at.within(&o.patch).Zone = "Local"
	} else if !start.IsZero() || !end.IsZero() {
		at.within(&o.patch).Zone = zone.String()
	} else if zone != time.UTC && (name != "" || offset == 0 || offset == local) {
		at.within(&o.patch).OffsetName = &name
	}
	o.sum += mix(mix(at.hash, name), [4]int64{moment.Unix(), int64(moment.Nanosecond()), int64(offset), end.Unix()})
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

func isBytes(t reflect.Type) bool {
	return t.Kind() == reflect.Slice && t.Elem().Kind() == reflect.Uint8
}

// A field that JSON carries.
type field struct {
	index                   int
	step                    string
	isFlattened, omitsEmpty bool
}

var knownFields sync.Map

func fieldsOf(t reflect.Type) (fields []field) {
	if known, has := knownFields.Load(t); has {
		return known.([]field)
	}
	for it := range t.Fields() {
		if step, inner := nameInJSON(it); isCarried(it) {
			if inner != nil {
				step = "," + step // No name in JSON has a comma.
			}
			fields = append(fields, field{it.Index[0], step, inner != nil, omitsEmpty(it)})
		}
	}
	knownFields.Store(t, fields)
	return fields
}
