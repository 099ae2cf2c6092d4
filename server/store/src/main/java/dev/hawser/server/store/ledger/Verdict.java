package dev.hawser.server.store.ledger;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.commit.Attempt;
import java.util.List;

/**
 * One record of the ledger.
 *
 * @param attempt the attempt's number, or 0 for a fence
 * @param detail the time of a commit, the reason for a denial, or the number of the adopter whom a fence lets through
 * @param digest that of the attempt, or 0 for a fence
 * @param groups all that voted on a commit across groups, and else none
 */
record Verdict(Kind kind, long birth, int attempt, long detail, int digest, List<Integer> groups) {
    Verdict(Kind kind, long birth, int attempt, long detail, int digest) {
        this(kind, birth, attempt, detail, digest, List.of());
    }

    Verdict(Kind kind, long birth, int attempt, long detail) {
        this(kind, birth, attempt, detail, 0);
    }

    enum Kind {
        COMMITTED,
        DENIED,
        FENCED
    }

    /** Writes all but its birth. */
    void write(ByteWriter out) {
        out.writeEnum(kind).writeVarint(attempt).writeVarint(detail).writeFixed32(digest);
        out.writeInts(groups);
    }

    static Verdict read(long birth, ByteReader in) {
        return new Verdict(
                in.readEnum(Kind.values()),
                birth,
                in.readInt(),
                in.readVarint(),
                in.readFixed32(),
                in.readList(ByteReader::readInt));
    }

    boolean isCommit() {
        return kind == Kind.COMMITTED;
    }

    boolean isAdoption() {
        return kind == Kind.FENCED && detail != 0;
    }

    boolean isAdoptersCommit() {
        return kind == Kind.COMMITTED && isAdopters();
    }

    boolean isAdopters() {
        return attempt > Attempt.ADOPTED_BASE;
    }

    /** Tells whether no further attempt of the id may pass, whoever sends it. */
    boolean shutsTheId() {
        return kind != Kind.DENIED && !isAdoption();
    }
}
