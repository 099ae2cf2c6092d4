package dev.hawser.cli.transfer;

import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.commit.Fingerprints;
import dev.hawser.kernel.keys.Key;
import java.util.List;
import java.util.stream.Stream;

/** The shares that an import creates. A digest of them lets a later run tell whether it has the same ones before it. */
final class NewShares {
    private final List<String> names;
    private final Generations generations;
    private final boolean hasReferences;

    /** Takes the names of all shares that the file writes or refers to. */
    NewShares(List<String> names, Generations generations, boolean hasReferences) {
        this.names = names;
        this.generations = generations;
        this.hasReferences = hasReferences;
    }

    List<String> closed() {
        return names.stream().filter(name -> generations.closed(name) != null).toList();
    }

    List<String> missing() {
        return names.stream().filter(name -> !generations.exists(name)).toList();
    }

    boolean hasReferences() {
        return hasReferences;
    }

    Key digest() {
        return digestOf(closed().stream());
    }

    /** Returns the digest as it would be if the missing shares were created. With references it equals no earlier one, if any is missing. */
    Key digestWithTheMissing() {
        return digestOf(Stream.concat(closed().stream(), missing().stream()));
    }

    /** A later share of a name is as good as the first, unless references lead to that. */
    private Key digestOf(Stream<String> shares) {
        var out = new ByteWriter();
        shares.sorted().forEach(name -> out.writeString(name).writeLong(hasReferences ? generations.of(name) : 0));
        return Key.wrap(Fingerprints.sha256().digest(out.toArray()));
    }
}
