package dev.hawser.cli.transfer;

import dev.hawser.server.json.JsonEntry;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** A file's entries, which can be gone through more than once. */
interface EntrySource {
    /**
     * An entry that has yet to be decoded, which any thread may do.
     *
     * @param entry throws an {@link IllegalArgumentException} that says what is wrong with the line
     */
    record Line(long number, int length, Supplier<JsonEntry> entry) {}

    void forEach(Consumer<Line> action) throws IOException;

    /** Returns the names of the columns that make each key. An export has none. */
    default List<String> keyNames() {
        return List.of();
    }

    /** Says how it reads the file, so that the user can see a wrong choice. An export leaves no choice. */
    default void addTo(Plan plan) {}
}
