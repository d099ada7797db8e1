package viewsync

// An append to a slice writes over any other that begins within its spare capacity, so a snapshot keeps those in one array.

import (
	"cmp"
	"reflect"
	"slices"
)

// Where a slice is in an array that it shares.
type inArray struct {
	Array  int `json:"array"`
	Length int `json:"length"`
	Start  int `json:"start"`
}

// The memory of a slice, up to its capacity.
type reach struct {
	span
	holder
}

func (r reach) end() uintptr { return r.start + r.size + uintptr(r.room)*r.of.Size() }

func (o *outline) noteArrays() {
	slices.SortFunc(o.reaches, func(a, b reach) int { return cmp.Compare(a.start, b.start) })
	for rest := o.reaches; len(rest) > 0; {
		first, end, count := rest[0], rest[0].end(), 1
		for ; count < len(rest) && rest[count].start < end && rest[count].of == first.of; count++ {
			end = max(end, rest[count].end())
		}
		// One slice in several places has a link.
		if slices.ContainsFunc(rest[1:count], func(it reach) bool { return it.span != first.span || it.size == 0 }) {
			index := func(address uintptr) int { return int((address - first.start) / first.of.Size()) }
			for _, it := range rest[:count] {
				p := it.at.within(&o.patch)
				p.InArray, p.Room = &inArray{len(rest), index(end), index(it.start)}, it.room
			}
		}
		rest = rest[count:]
	}
	o.reaches = nil
}

// moveToArray leaves the slice with all the array's remaining capacity. A later program's slice may not fit.
func (r restorer) moveToArray(v reflect.Value, p *patch) bool {
	in := p.InArray
	if _, has := r.arrays[in.Array]; !has {
		r.arrays[in.Array] = reflect.MakeSlice(v.Type(), in.Length, in.Length)
	}
	array := r.arrays[in.Array]
	if !array.CanConvert(v.Type()) || in.Start+v.Len()+p.Room > array.Len() {
		return false
	}
	part := array.Slice(in.Start, in.Start+v.Len()).Convert(v.Type())
	reflect.Copy(part, v)
	v.Set(part)
	return true
}
