# Guessing a token's word in a rerun

## Problem

A bundle must hold no needless user data, but a later build may branch on a word that the reported one ignored. Both a wrong `fixed` and a rejected right fix were shown.

## Options

Only the last was built.

| Option | Fault |
|---|---|
| Keep the unminimized recording for reruns | The controllers would hold user data for a report's whole life, and `replay` of an exported bundle would stay wrong |
| Keep the words that are constants of the reported build | The word that a fix tests is often new in that fix |
| Store a short hash of each word, to confirm a guess | It also confirms a guessed name |
| Make any comparison of a token `inconclusive` | The usual claim, `WHERE status = 'pending'`, could never pass |
| Search again with each word that the build compares a token with (chosen) | It misses a test by a library or a map of over 32 keys |

A token keeps its word's length and character classes, and minimization replaces a word everywhere. So a guess must have that format and be absent from the recording, which leaves few.
In a store, the comparison is invisible, so each literal and each argument without digits is paired with the tokens of the keys that the command accesses. That restriction
keeps a lock's script from being paired with a row's names.

A search, as by `startsWith`, `contains` or a regular expression, is recorded apart from equalities, because a shorter word in any equality would use up the 16 guesses. Its words are put at the token's start and at its end.

A guess is unconfirmed, so its harm is only a doubt. It may supply the work that clears a build, because the reported build had the race for any word.
