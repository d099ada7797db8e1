# Verdicts at 5b6c13e9

One run of the whole check, with seed 15246, on four cores.

8 broken, 202 held, 134 not judged. A model tester who wrote none of the code judged K13 by its own scripts, and the rest by the check.

- **broken** (cache/one-comparison-in-a-script-outlasts-its-limit): F15
- **broken** (core/a-joiners-sends-never-go-out-while-views-are-quick, disks/a-view-takes-over-five-seconds-on-slow-disks): L5
- **broken** (disks/a-view-takes-over-five-seconds-on-slow-disks, promises/known-two-of-three-are-up-and-get-no-view): B5
- **broken** (disks/files-stay-large-after-the-state-has-shrunk): D19
- **broken** (promises/a-disk-that-is-rolled-back-sells-again): B10 B11 B15
- **broken** (clients/a-nil-that-go-omits-becomes-pythons-zero-and-sells-again, clients/an-untagged-go-field-of-two-words-empties-a-python-replica): K13
- **held** (probes): C14 C18 C28 C33 C36 C37 C39 C40 C42 E2 E6 E7 E8 E9 E12 E13 E15 E16 F12 F16 F19 G2 G3 L9 L20 L35 L42 O9 O11 O20 O21 O32 S13 S18 S19 S20 S21 S24 S27 S28 S29 S31 S32 V3 V4 V5 V6 V8 X7 X15 X18
- **held** (probes, staged): D16 D21 O13 S26 T4
- **held** (probes, staged, storms): C17 C35 D6 D7 D15
- **held** (probes, storms): C10 C11 C41 D1 D2 E10 F3 F7 F8 F10 L21 O1 O15 S8 S12 S15 S22 X17
- **held** (staged): C16 C26 C32 D8 D9 D12 D13 D20 D24 F6 F17 F18 F21 L22 L37 L43 L48 L51 S14 S25
- **held** (staged, storms): C9 C30 C31 C34 D18 E11 F4 F5 L24 L30 O7 T2
- **held** (storms): B1 B2 B3 B4 B6 B7 B8 B9 B12 B13 B17 C1 C2 C3 C4 C5 C6 C7 C8 C12 C13 C15 C19 C20 C21 C25 C29 C43 C44 D5 D10 D17 E1 E3 E4 E5 E14 F1 F2 F9 F11 F13 L1 L2 L3 L4 L6 L7 L8 L10 L11 L12 L13 L14 L15 L16 L17 L18 L19 L26 L31 L34 L39 L40 L41 L47 L52 L53 O10 O12 O14 O38 S1 S2 S3 S4 S5 S6 S7 S9 S10 S11 S17 S23 T1 T3 V1 X4 X5 X6 X14
- **not judged** (no run): B14 B16 C22 C23 C27 C38 C45 D3 D4 D11 D14 D22 D23 F14 F20 G1 G4 G5 G6 G7 G8 G9 K1 K2 K3 K4 K5 K6 K7 K8 K9 K10 K11 K12 K14 L23 L25 L27 L28 L29 L32 L33 L36 L38 L44 L45 L46 L49 L50 O2 O3 O4 O5 O6 O16 O17 O18 O19 O22 O23 O24 O25 O26 O27 O28 O29 O30 O31 O33 O34 O35 O36 O37 R1 R2 R3 R4 R5 R6 R7 R8 R9 R10 R11 R12 R13 R14 R15 R16 R17 R18 R19 R20 R21 R22 R23 R24 R25 R26 R27 R28 R29 R30 S30 U1 U2 U3 U4 U5 U6 U7 U8 V2 V7 V9 X1 X2 X3 X8 X9 X10 X11 X12 X13 X16 Y1 Y2 Y3 Y4 Y5 Y6 Y7 Y8 Y9

Runs:
- cache-new: 14 scenes, objections {}
- cache: 20 scenes, objections {}
- calm: 8 scenes, objections {}
- flood: 3 scenes, objections {}
- loss: 19 scenes, objections {}
- oracle: 15 scenes, objections {}
- plain-new: 17 scenes, objections {}
- plain: 30 scenes, objections {}
- tight: 22 scenes, objections {}
- cache.probes: 35 cases, then: ok: 0 of 35 cases broken
- directed.probes: 41 cases, then: OK: 0 of 41 cases broken
- sidecar.probes: 33 cases, then: ok: 0 of 33 cases broken
- disks.probes: 27 cases, then: OK: 0 of 27 cases broken
- staged: 34 scripts of tests/bugs, of which 6 showed their bug

Objections:
- B5 and L5: the known issues N1, P224 and P240. B10, B11 and B15: N2. F15: P280.
- D19: not a known issue. Once, an emptied group's files still took 406 MiB after 20 s. It did not recur in 43 more runs at 5b6c13e9 and 7c64ca34, nor in 21 on the programs from before the day's fixes. The cause is not proved.
- K13: new. A Python replica that restarts beside Go ones takes a default for a field that it does not find, and sells a seat again. Both scripts also show it on the clients from before the day's fixes. The second breaks the manual's rule on names, but the manual says that such a snapshot is refused. B9 and B12 are listed as held for the cache and the sidecar only.

"Held" means that these runs found nothing against the clauses that they judge.
B6 and B8 are weakly judged, since the floods are far below the brief's rate and size.
D7 held only with P425 left out: the check heals a safe group's disks before a power cut. Sidecars skip the stop on full disks.
L27, L44 and O19 had no case with this seed. 60cc8061 and 7c64ca34 came after this build, and had only directed tests.
