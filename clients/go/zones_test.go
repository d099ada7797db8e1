package viewsync

import (
	"testing"
	"time"
)

func TestAProcessJoinsOnlyInTheZoneThatItsProgramDeclares(t *testing.T) {
	for _, it := range []struct {
		own, declared string
		joins         bool
	}{
		{"Etc/UTC", "UTC", true},
		{"Europe/Berlin", "Europe/Berlin", true},
		{"Asia/Calcutta", "Asia/Kolkata", true},
		{"Europe/Berlin", "UTC", false},
		{"UTC", "Europe/London", false},
		{"Europe/Paris", "Europe/Berlin", false}, // They have been alike only since 1980.
		{"UTC", "Local", false},
		{"UTC", "Europe/Berlim", false},
	} {
		own, err := time.LoadLocation(it.own)
		expect(t, err, nil)
		if err = checkProcessZone(own, it.declared); (err == nil) != it.joins {
			t.Error(it, err)
		}
	}
}

func TestATimeIsFoundAnywhereInAType(t *testing.T) {
	type day time.Time
	type private struct{ at *time.Time }
	type tree struct {
		Children []tree
		Age      time.Duration
	}
	if !holdsTime[map[time.Time]int]() || !holdsTime[[][1]day]() || !holdsTime[map[int]private]() || holdsTime[tree]() {
		t.Fail()
	}
}
