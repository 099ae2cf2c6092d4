package dev.hawser.checker.history;

/** A value for the end of a list. No other attempt, even of the same transaction, appends that value to that list. */
public record Append(ListId list, long value) {}
