package dev.hawser.server.directory;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.runtime.Micros;
import java.util.List;
import java.util.stream.Stream;

/**
 * The recoveries through which a history of commits has been carried.
 *
 * @param history the cluster in which it began. Consumers' positions name that, so they hold and sort across recoveries
 * @param leaps the time at which each recovered cluster has started
 * @param verdicts what the recoveries have found. Releases up to 0.5.0 have left none if the version of the cluster was below 10
 */
public record Lineage(long history, List<Long> leaps, List<Verdict> verdicts) {
    /**
     * How far a recovered cluster's time starts beyond the last that the folders know. Old servers that were not sealed may run on, and an
     * id that is born there must not pass for one whose outcome the new cluster would know.
     */
    public static final long LEAP_MICROS = Micros.ofSeconds(365 * 24 * 3_600);

    /** A recovery uses no more time than this after its leap, a microsecond for each commit that it decides. */
    private static final long RECOVERY_MICROS = Micros.ofSeconds(10);

    /** The recovery with this leap has every commit up to a time, which is the highest of all if it has lost nothing. */
    public record Verdict(long leap, long completeThrough) {
        void write(ByteWriter out) {
            out.writeVarint(leap).writeVarint(completeThrough);
        }

        static Verdict read(ByteReader in) {
            return new Verdict(in.readVarint(), in.readVarint());
        }
    }

    public Lineage(long history, List<Long> leaps) {
        this(history, leaps, List.of());
    }

    public static Lineage of(Directory directory) {
        Succession succession = directory.provenance().succession();
        return succession == null || succession.lineage() == null
                ? new Lineage(directory.cluster(), List.of())
                : succession.lineage();
    }

    Lineage recoveredAt(long startTime) {
        return new Lineage(
                history, Stream.concat(leaps.stream(), Stream.of(startTime)).toList(), verdicts);
    }

    Lineage with(Verdict verdict) {
        return new Lineage(
                history,
                leaps,
                Stream.concat(verdicts.stream(), Stream.of(verdict)).toList());
    }

    /** Moves a time past the gap of each later recovery which has found that it may lack commits by then. */
    public long pastKnownLosses(long time) {
        return verdicts.stream()
                .filter(verdict -> verdict.completeThrough < time && time < verdict.leap)
                .mapToLong(verdict -> verdict.leap + RECOVERY_MICROS)
                .reduce(time, Math::max);
    }

    /**
     * Moves a time past each recovery that is not known to have all commits by then. A reader that goes so far meets the gap, if there is one.
     *
     * @param lastLoss no recovery with a later leap has lost anything
     */
    public long pastPossibleLosses(long time, long lastLoss) {
        return leaps.stream()
                .filter(leap -> leap <= lastLoss
                        && verdicts.stream()
                                .noneMatch(verdict -> verdict.leap == leap && time <= verdict.completeThrough))
                .mapToLong(leap -> leap + RECOVERY_MICROS)
                .reduce(time, Math::max);
    }

    /** Tells whether a recovery may have used some of the times after the first, through the second. */
    public boolean hasRecoveryIn(long after, long through) {
        return leaps.stream().anyMatch(leap -> leap <= through && after < leap + RECOVERY_MICROS);
    }

    /** Tells whether a hole between these times is just the one microsecond that a recovery leaves out, to tell of its loss. */
    public boolean marksLoss(long after, long through) {
        return through - 1 == after && hasRecoveryIn(after, through);
    }

    /** Returns for how long the clusters have run between two of their times, or 0 if the first is the later. */
    public long microsBetween(long from, long to) {
        long count = leaps.stream().filter(leap -> from < leap && leap <= to).count();
        return Math.max(0, to - from - count * LEAP_MICROS);
    }

    void write(ByteWriter out) {
        out.writeLong(history).writeList(leaps, (Long time, ByteWriter list) -> list.writeVarint(time));
        if (!verdicts.isEmpty()) {
            out.writeList(verdicts, Verdict::write);
        }
    }

    static Lineage read(ByteReader in, boolean hasVerdicts) {
        return new Lineage(
                in.readLong(),
                in.readList(ByteReader::readVarint),
                hasVerdicts ? in.readList(Verdict::read) : List.of());
    }
}
