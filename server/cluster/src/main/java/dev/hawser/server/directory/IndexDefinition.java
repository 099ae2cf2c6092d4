package dev.hawser.server.directory;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.values.CollectionKey;
import dev.hawser.kernel.values.CollectionKind;
import dev.hawser.kernel.wire.Problem;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;

/** An index as an operator orders it, and as a backup keeps it. */
public record IndexDefinition(String name, String pattern, String map, String field, boolean unique) {
    private static final Pattern NAME = Pattern.compile("[\\p{L}\\p{N}._/-]{1,100}");
    private static final int MAX_FIELD_CHARS = 200;

    /** The answer to the command {@code indexes}. */
    public record Listing(List<IndexDefinition> indexes) {}

    /** JSON may lack any part. */
    public IndexDefinition {
        name = Objects.toString(name, "");
        pattern = Objects.toString(pattern, "");
        map = Objects.toString(map, "");
        field = Objects.toString(field, "");
    }

    public static IndexDefinition of(IndexEntry entry) {
        return new IndexDefinition(entry.name(), entry.pattern(), entry.map(), entry.field(), entry.isUnique());
    }

    void check() {
        Refusal.unless(
                NAME.matcher(name).matches(),
                "an index's name has 1 to 100 letters, digits, dots, hyphens, underscores or slashes");
        Shares.checkName(pattern.replace('*', 'x'));
        Refusal.unless(
                !field.isEmpty() && field.length() <= MAX_FIELD_CHARS,
                "a field's name has 1 to %d characters",
                MAX_FIELD_CHARS);
        try {
            CollectionKey.of(map, CollectionKind.STRING_MAP);
        } catch (IllegalArgumentException unfit) {
            throw new Refusal(Problem.Code.INVALID, String.valueOf(unfit.getMessage()));
        }
    }

    public void write(ByteWriter out) {
        out.writeString(name)
                .writeString(pattern)
                .writeString(map)
                .writeString(field)
                .writeBoolean(unique);
    }

    public static IndexDefinition read(ByteReader in) {
        return new IndexDefinition(
                in.readString(), in.readString(), in.readString(), in.readString(), in.readBoolean());
    }
}
