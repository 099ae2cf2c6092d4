package dev.hawser;

/** What a collection is read from: a {@link Snapshot} or a {@link Transaction}. Only the library implements it. */
public interface ReadContext {}
