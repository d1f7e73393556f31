# A period beyond the year 9999 disabled `spate status`

Found by an independent tester (a model). `--until "9999-12-31 23:59"` west of UTC lies in the year 10000, which JSON cannot encode. The server discarded the error and sent an empty body.

The status limits such times to the years 1 to 9999. Refusing the period would not have repaired clusters that already store one. An encoding error is answered with 500.
A request with an unknown field gets 400; `{"nodes": 4}` had counted as 0 and removed the pin.

Tests: `TestStatusShowsFloorBeyondYear9999`, `TestUnknownFieldAndUnencodableResultAreErrors`.
