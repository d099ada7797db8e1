package viewsync

// What JSON loses of a value, and how to put it back. The Python client reads and writes the same patches.

import (
	"cmp"
	"encoding"
	"fmt"
	"reflect"
	"strconv"
	"sync"
	"time"
	"unicode/utf8"
)

type patch struct {
	// By field, key or index, as JSON has it.
	Parts map[string]*patch `json:"parts,omitempty"`
	// For the keys themselves.
	Keys map[string]*patch `json:"keys,omitempty"`
	// Places with the same number hold one pointer, map or slice. There is one for each level of pointer, or 0.
	Links []int `json:"links,omitempty"`
	// That is a Python object which cannot change, so it need not be shared here.
	Frozen bool `json:"frozen,omitempty"`
	Slice  bool `json:"slice,omitempty"`
	// Its capacity beyond its length, which decides whether an append here shows in the other places.
	Room    int      `json:"room,omitempty"`
	InArray *inArray `json:"in_array,omitempty"`
	// NaN or an infinity.
	Number string `json:"number,omitempty"`
	// A time's zone in the IANA database or "Local", or else the name of its fixed offset.
	Zone       string  `json:"zone,omitempty"`
	OffsetName *string `json:"offset_name,omitempty"`
	// A string that is not UTF-8.
	Text []byte `json:"text,omitempty"`
	// A slice that is not written as it is, such as a json.RawMessage.
	Bytes []byte `json:"bytes,omitempty"`
	Nil   bool   `json:"nil,omitempty"`
	Empty bool   `json:"empty,omitempty"`
}

// encode writes the value that the patch describes. Meanwhile, stand-ins replace what JSON would refuse or confuse.
func (p *patch) encode(root any) ([]byte, error) {
	defer editor(putBackUnwritable).edit(reflect.ValueOf(root).Elem(), p, 0)
	err := editor(func(v reflect.Value, p *patch, _ int) error {
		if p.Number != "" && v.CanFloat() {
			v.SetFloat(0)
		} else if p.Text != nil && v.Kind() == reflect.String {
			v.SetString(standIn(string(p.Text)))
		}
		return nil
	}).edit(reflect.ValueOf(root).Elem(), p, 0)
	if err != nil {
		return nil, err
	}
	return encode(root)
}

func standIn(text string) string {
	if utf8.ValidString(text) {
		return text
	}
	return fmt.Sprintf("\ufffd%x", text)
}

func putBackUnwritable(v reflect.Value, p *patch, _ int) error {
	if p.Number != "" && v.CanFloat() {
		number, err := strconv.ParseFloat(p.Number, 64)
		v.SetFloat(number)
		return err
	} else if p.Text != nil && v.Kind() == reflect.String {
		v.SetString(string(p.Text))
	}
	return nil
}

// Even an empty patch takes the spare capacity off slices, since the program may rely on one being full.
func (p *patch) apply(root any) error {
	if p == nil {
		return nil
	}
	r := restorer{map[int]reflect.Value{}, map[int]reflect.Value{}, map[string]*time.Location{}, map[int]int{}, map[*patch]bool{}}
	r.survey(p)
	changeEach(reflect.ValueOf(root).Elem(), clip)
	return editor(r.putBack).edit(reflect.ValueOf(root).Elem(), p, 0)
}

type restorer struct {
	shared, arrays map[int]reflect.Value
	zones          map[string]*time.Location
	// The most room that any holder of each shared slice has.
	rooms   map[int]int
	isOfKey map[*patch]bool
}

func (r restorer) survey(p *patch) {
	for _, link := range p.Links {
		r.rooms[link] = max(r.rooms[link], p.Room)
	}
	for _, inner := range p.Keys {
		r.isOfKey[inner] = true
	}
	for _, inner := range p.Parts {
		r.survey(inner)
	}
}

func clip(v reflect.Value) {
	if v.Kind() == reflect.Slice {
		v.SetCap(v.Len())
	}
}

// JSON makes a zone for each time whose offset is no whole hour, so a snapshot would part times that were equal.
func shareZone(v reflect.Value) {
	if v.Type() == timeType && v.CanSet() {
		if moment := v.Interface().(time.Time); moment.Location() != time.Local && moment.Location().String() == "" {
			v.Set(reflect.ValueOf(inOffset(moment, "")))
		}
	}
}

var offsets sync.Map

// As keys, times are equal only if their zones are one object.
func inOffset(moment time.Time, name string) time.Time {
	_, offset := moment.Zone()
	var zone any = time.FixedZone(name, offset)
	if name == "" {
		zone, _ = offsets.LoadOrStore(offset, zone)
	}
	return moment.In(zone.(*time.Location))
}

// changeEach visits every part of a value that has just been decoded.
func changeEach(v reflect.Value, change func(reflect.Value)) {
	if !v.IsValid() {
		return
	}
	switch change(v); v.Kind() {
	case reflect.Pointer:
		changeEach(v.Elem(), change)
	case reflect.Array, reflect.Slice:
		for i := 0; i < v.Len() && !isBytes(v.Type()); i++ {
			changeEach(v.Index(i), change)
		}
	case reflect.Struct:
		for _, field := range fieldsOf(v.Type()) {
			changeEach(v.Field(field.index), change)
		}
	case reflect.Map:
		newKey, item := reflect.New(v.Type().Key()).Elem(), reflect.New(v.Type().Elem()).Elem()
		for _, key := range v.MapKeys() {
			newKey.Set(key)
			item.Set(v.MapIndex(key))
			changeEach(item, change)
			if changeEach(newKey, change); !newKey.Equal(key) {
				v.SetMapIndex(key, reflect.Value{})
			}
			v.SetMapIndex(newKey, item)
		}
	}
}

func (r restorer) putBack(v reflect.Value, p *patch, level int) (err error) {
	switch {
	case v.Type() == timeType && p.OffsetName != nil:
		v.Set(reflect.ValueOf(inOffset(v.Interface().(time.Time), *p.OffsetName)))
	case v.Type() == timeType && p.Zone != "":
		if r.zones[p.Zone] == nil {
			if r.zones[p.Zone], err = time.LoadLocation(p.Zone); err != nil {
				return err
			}
		}
		// Local is another zone on another machine.
		moment := v.Interface().(time.Time)
		if moved := moment.In(r.zones[p.Zone]); p.Zone != "Local" || moved.Format(time.RFC3339) == moment.Format(time.RFC3339) {
			v.Set(reflect.ValueOf(moved))
		} else if r.isOfKey[p] {
			return fmt.Errorf("a snapshot has the key %v in another machine's local zone: give all replicas one TZ", moment)
		}
	case v.Kind() == reflect.Pointer && v.IsNil() && p.Number != "": // Python writes null for it.
		v.Set(reflect.New(v.Type().Elem()))
	case v.Kind() == reflect.Slice && p.Nil:
		v.SetZero()
	case v.Kind() == reflect.Slice && p.Empty:
		v.Set(reflect.MakeSlice(v.Type(), 0, 0))
	case isBytes(v.Type()) && p.Bytes != nil:
		v.SetBytes(p.Bytes)
	}
	if v.Kind() == reflect.Slice && p.InArray != nil && r.moveToArray(v, p) {
		defer v.SetCap(v.Len() + p.Room)
	}
	if level < len(p.Links) && p.Links[level] != 0 && !p.Frozen && sizeBehind(v) > 0 {
		if first, has := r.shared[p.Links[level]]; !has {
			if v.Kind() == reflect.Slice {
				v.Grow(r.rooms[p.Links[level]])
			}
			r.shared[p.Links[level]] = reflect.ValueOf(v.Interface())
		} else if first.CanConvert(v.Type()) {
			v.Set(first.Convert(v.Type()))
		} else {
			return fmt.Errorf("a snapshot has one object as both a %v and a %v", first.Type(), v.Type())
		}
		if v.Kind() == reflect.Slice {
			v.SetCap(v.Len() + p.Room)
		}
	}
	return putBackUnwritable(v, p, level)
}

// An editor changes each value that has a patch. The level counts the pointers that led to it within its place.
type editor func(v reflect.Value, p *patch, level int) error

func (change editor) edit(v reflect.Value, p *patch, level int) error {
	if p == nil {
		return nil
	}
	err := change(v, p, level)
	switch v.Kind() {
	case reflect.Pointer:
		if !v.IsNil() {
			err = cmp.Or(err, change.edit(v.Elem(), p, level+1))
		}
	case reflect.Array, reflect.Slice:
		for step, inner := range p.Parts {
			i, failure := strconv.Atoi(step)
			if failure != nil || i < 0 || i >= v.Len() {
				return fmt.Errorf("a snapshot describes a part %q, which its %v lacks", step, v.Type())
			}
			err = cmp.Or(err, change.edit(v.Index(i), inner, 0))
		}
	case reflect.Struct:
		// A later program may have dropped a field.
		for _, field := range fieldsOf(v.Type()) {
			part := v.Field(field.index)
			err = cmp.Or(err, change.edit(part, p.Parts[field.step], 0))
			if part = reflect.Indirect(part); field.isFlattened && part.IsValid() {
				err = cmp.Or(err, change.edit(part, p, level))
			}
		}
	case reflect.Map:
		if len(p.Parts)+len(p.Keys) > 0 {
			err = cmp.Or(err, change.editMap(v, p))
		}
	}
	return err
}

func (change editor) editMap(v reflect.Value, p *patch) (err error) {
	missing := len(p.Parts) + len(p.Keys)
	edited := func(part reflect.Value, p *patch) reflect.Value {
		if p == nil {
			return part
		}
		missing--
		own := reflect.New(part.Type()).Elem()
		own.Set(part)
		err = cmp.Or(err, change.edit(own, p, 0))
		return own
	}
	for _, key := range v.MapKeys() {
		if step := keyText(key); p.Parts[step] != nil || p.Keys[step] != nil {
			newKey, item := edited(key, p.Keys[step]), edited(v.MapIndex(key), p.Parts[step])
			if !newKey.Equal(key) && v.MapIndex(newKey).IsValid() {
				newKey, err = key, fmt.Errorf("JSON has %q for two keys of a %v", step, v.Type())
			}
			v.SetMapIndex(key, reflect.Value{})
			v.SetMapIndex(newKey, item)
		}
	}
	if missing > 0 {
		return fmt.Errorf("a snapshot describes keys that its %v lacks", v.Type())
	}
	return err
}

// keyText is the key as JSON has it.
func keyText(key reflect.Value) string {
	if key.Kind() == reflect.String {
		return standIn(key.String())
	} else if own, has := reflect.TypeAssert[encoding.TextMarshaler](key); has {
		text, _ := own.MarshalText() // The encoder reports a failure.
		return string(text)
	} else if key.CanInt() {
		return strconv.FormatInt(key.Int(), 10)
	}
	return strconv.FormatUint(key.Uint(), 10)
}
