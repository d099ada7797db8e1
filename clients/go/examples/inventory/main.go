// Sells each seat once, at any member: inventory SIDECAR_URL HTTP_PORT
package main

import (
	"encoding/json"
	"errors"
	"log"
	"maps"
	"net/http"
	"os"
	"unicode/utf8"

	"viewsync"
)

type Sold map[string]string

type Claim struct {
	Seat  string `json:"seat"`
	Buyer string `json:"buyer"`
}

func sell(sold *Sold, claim Claim) (bool, error) {
	_, isTaken := (*sold)[claim.Seat]
	if !isTaken {
		(*sold)[claim.Seat] = claim.Buyer
	}
	return !isTaken, nil
}

func main() {
	seats, err := viewsync.Join(os.Args[1], "seats", Sold{}, sell)
	if err != nil {
		log.Fatal(err)
	}
	http.HandleFunc("POST /{seat}/{buyer}", func(w http.ResponseWriter, r *http.Request) {
		claim := Claim{r.PathValue("seat"), r.PathValue("buyer")}
		if !utf8.ValidString(claim.Seat) || !utf8.ValidString(claim.Buyer) {
			http.Error(w, "names must be UTF-8", http.StatusBadRequest)
			return
		}
		won, err := seats.Execute(r.Context(), claim)
		answer(w, won, err)
	})
	http.HandleFunc("GET /", func(w http.ResponseWriter, r *http.Request) {
		var sales Sold
		err := seats.Read(r.Context(), func(sold Sold) { sales = maps.Clone(sold) })
		answer(w, sales, err)
	})
	log.Fatal(http.ListenAndServe("127.0.0.1:"+os.Args[2], nil))
}

func answer(w http.ResponseWriter, body any, err error) {
	if errors.Is(err, viewsync.ErrInDoubt) {
		http.Error(w, err.Error(), http.StatusGatewayTimeout)
	} else if err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
	} else {
		json.NewEncoder(w).Encode(body)
	}
}
