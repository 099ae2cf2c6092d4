package dev.hawser.cli.transfer;

import dev.hawser.client.copy.Pages;
import dev.hawser.client.raw.ShareWriter;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.KeyRange;
import dev.hawser.kernel.objects.Change;
import java.util.List;
import java.util.function.Consumer;

/**
 * Some objects of one collection that each stand alone, in the order of their keys.
 *
 * @param keyTypeCheck throws if a share has the collection with another type of key
 */
record Entries(String share, List<Change.Put> puts, Consumer<Pages> keyTypeCheck, Conflicts conflicts) implements Step {
    @Override
    public Key end() {
        return puts.get(puts.size() - 1).key().successor();
    }

    @Override
    public long bytes() {
        return puts.stream().mapToLong(Step::bytesOf).sum();
    }

    @Override
    public long items() {
        return 2L * puts.size();
    }

    @Override
    public void write(ShareWriter writer) {
        keyTypeCheck.accept(writer.base().pages());
        var range = new KeyRange(puts.get(0).key(), end());
        if (conflicts.rule() == Conflicts.Rule.OVERWRITE) {
            puts.forEach(writer::write);
        } else if (writer.base().pages().firstIn(range) == null) {
            writer.dependOn(range);
            puts.forEach(writer::write);
        } else {
            for (Change.Put put : puts) {
                if (conflicts.isEntryToWrite(share, put, writer::get)) {
                    writer.write(put);
                }
            }
        }
    }
}
