package viewsync

// A json.RawMessage, or a type's own method, can give JSON that Go reads and Python cannot.

import (
	"errors"
	"fmt"
	"strconv"
	"unicode"
	"unicode/utf16"
)

// It is well within what every member's stack can decode.
const deepest = 500

// The data must be valid JSON.
func checkPortable(data []byte) error {
	depth, isInString := 0, false
	for at := 0; at < len(data); at++ {
		switch letter := data[at]; {
		case letter == '\\' && utf16.IsSurrogate(escaped(data[at:])):
			if utf16.DecodeRune(escaped(data[at:]), escaped(data[at+6:])) == unicode.ReplacementChar {
				return errors.New("viewsync: a string has half of a character: " + string(data[at:at+6]))
			}
			at += 11
		case letter == '\\':
			at++
		case letter == '"':
			isInString = !isInString
		case isInString:
		case letter == ']' || letter == '}':
			depth--
		case letter == '[' || letter == '{':
			if depth++; depth > deepest {
				return fmt.Errorf("viewsync: the value is nested more than %d deep", deepest)
			}
		}
	}
	return nil
}

// escaped gives the code of the \u escape that the text begins with, or else 0.
func escaped(text []byte) rune {
	if len(text) < 6 || string(text[:2]) != `\u` {
		return 0
	}
	code, _ := strconv.ParseUint(string(text[2:6]), 16, 16)
	return rune(code)
}
