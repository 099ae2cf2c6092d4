package dev.hawser.cli.backup;

import dev.hawser.client.backup.Increment;
import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.server.directory.IndexDefinition;
import java.util.List;

/**
 * A record in the log of a continuous backup.
 *
 * @param listsIndexes whether the indexes may have changed. If so, it has all that there are from here on
 */
record LoggedIncrement(Increment increment, boolean listsIndexes, List<IndexDefinition> indexes) {
    void write(ByteWriter out) {
        increment.write(out);
        out.writeBoolean(listsIndexes).writeList(indexes, IndexDefinition::write);
    }

    static LoggedIncrement read(ByteReader in) {
        return new LoggedIncrement(Increment.read(in), in.readBoolean(), in.readList(IndexDefinition::read));
    }
}
