package dev.hawser.server.store.history;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.history.HistoryRecord;
import java.util.List;

/** The earliest and the latest time of day with which some commits were stamped. Clocks can go back, so those need not be the first and the last. */
record TimesOfDay(long earliestMicros, long latestMicros) {
    static final TimesOfDay NONE = new TimesOfDay(Long.MAX_VALUE, Long.MIN_VALUE);

    static TimesOfDay of(HistoryRecord record) {
        long micros = record.timeOfDayMicros();
        return new TimesOfDay(micros, micros);
    }

    static TimesOfDay of(List<HistoryRecord> records) {
        return records.stream().map(TimesOfDay::of).reduce(NONE, TimesOfDay::plus);
    }

    TimesOfDay plus(TimesOfDay other) {
        return new TimesOfDay(
                Math.min(earliestMicros, other.earliestMicros), Math.max(latestMicros, other.latestMicros));
    }

    ByteWriter write(ByteWriter out) {
        return out.writeLong(earliestMicros).writeLong(latestMicros);
    }

    static TimesOfDay read(ByteReader in) {
        return new TimesOfDay(in.readLong(), in.readLong());
    }
}
