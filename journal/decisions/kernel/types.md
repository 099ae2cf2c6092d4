# Sealed types, keys and Kotlin

**Status: current.**

People who tried Hawser as new users missed sealed interfaces, Kotlin's data classes, and keys other than strings, numbers and UUIDs. None of this needed a change to servers. The options
below were weighed by argument, and only the chosen ones were built.

## Sealed interfaces

The record's simple name is one more field, `$type`, which is a legal name in TypeScript and so makes a discriminated union there. `type` would clash with people's own components, and a
wrapper around the record would hide its fields from patches.

A blind patch could be merged into another record of the choice that arrived after the snapshot. So a put of a built value reads its key. `TypesTest` runs that race.

## Keys

Enums and dates are stored as strings, so that TypeScript and the command line need nothing new. Their text must sort as they do. That fails for years with a sign or a fifth digit, which are refused, and for
`Instant.toString`, which leaves out a fraction of zero and so puts `00Z` after `00.5Z`. An instant therefore always has nine digits after the point.

A record's own encoding sorts by the names of its fields and by their lengths, which is of no use to a scan. Joining its components as text would need padded numbers. So records have a kind of their own, the tuple,
in which each part ends itself and keeps its order.

## Kotlin

The constructor that applies defaults can be found with Java's reflection alone. But which parameters have a default is only in Kotlin's metadata, and we need to know that: a null is normally left out, and
would be read back as the default. So such a property stores its null, and we use `kotlin-reflect` as an optional dependency. Only `KotlinShapes` names it.
