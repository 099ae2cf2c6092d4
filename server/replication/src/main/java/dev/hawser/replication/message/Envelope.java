package dev.hawser.replication.message;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.replication.log.Entry;
import dev.hawser.replication.log.Position;
import dev.hawser.replication.log.Terms;
import java.util.List;

/**
 * A message with what its sender was when it made it.
 *
 * @param incarnation a random number that the replica drew when it started
 */
public record Envelope(int term, long incarnation, Credential credential, Message message) {
    private static final int MAX_TERM = 1 << 30;

    private enum Kind {
        APPEND,
        ACK,
        MISMATCH,
        BEAT,
        ALIVE,
        VOTE_REQUEST,
        VOTE,
        TAKE_OVER,
        READMIT,
        OFFER,
        FETCH,
        PIECE,
        SPOILED,
        REPLACED,

        ABSTENTION,
        COMPARE,
        COMPARED,
        FORKED,
        TRIAL,
        BALLAST,
        GOT_BALLAST,
        PASSED,
        RELAYED,
        STOPPED,
        STOP_NOTED,
        RESUME,
        RESUMED,
        SYNCED
    }

    public boolean rejoining() {
        return !credential.admitted();
    }

    public byte[] encode() {
        var out = new ByteWriter();
        return out.writeRaw(writeAllButTail(out)).toArray();
    }

    /** Writes the envelope up to the command that ends an append, and returns that, so that it can be sent without a copy. */
    public byte[] writeAllButTail(ByteWriter out) {
        credential.write(out.writeVarint(term).writeLong(incarnation));
        if (message instanceof Message.Append append) {
            append.previous().write(out.writeEnum(Kind.APPEND).writeVarint(append.sequence()));
            return Entry.writeAllButTail(append.entries(), out.writeVarint(append.commitIndex()));
        } else if (message instanceof Message.Ack ack) {
            out.writeEnum(Kind.ACK).writeVarint(ack.sequence()).writeVarint(ack.index());
        } else if (message instanceof Message.Synced word) {
            out.writeEnum(Kind.SYNCED).writeLong(word.incarnation()).writeVarint(word.index());
        } else if (message instanceof Message.Mismatch mismatch) {
            out.writeEnum(Kind.MISMATCH).writeVarint(mismatch.sequence());
            out.writeVarint(mismatch.previousIndex()).writeVarint(mismatch.lastIndex());
        } else if (message instanceof Message.Beat beat) {
            writeBeat(beat, out.writeEnum(Kind.BEAT));
        } else if (message instanceof Message.Alive) {
            out.writeEnum(Kind.ALIVE);
        } else if (message instanceof Message.VoteRequest request) {
            request.last()
                    .write(out.writeEnum(Kind.VOTE_REQUEST)
                            .writeLong(request.nonce())
                            .writeEnum(request.ballot()));
        } else if (message instanceof Message.Vote vote) {
            out.writeEnum(Kind.VOTE)
                    .writeLong(vote.nonce())
                    .writeVarint(vote.term())
                    .writeBoolean(vote.granted());
        } else if (message instanceof Message.TakeOver takeOver) {
            takeOver.last().write(out.writeEnum(Kind.TAKE_OVER));
        } else if (message instanceof Message.Readmit readmit) {
            out.writeEnum(Kind.READMIT).writeLong(readmit.incarnation()).writeVarint(readmit.index());
        } else if (message instanceof Message.Replaced replaced) {
            out.writeEnum(Kind.REPLACED).writeLong(replaced.incarnation());
        } else if (message instanceof Message.Forked forked) {
            out.writeEnum(Kind.FORKED).writeString(forked.witness());
        } else if (message instanceof Message.Abstention abstention) {
            out.writeEnum(Kind.ABSTENTION).writeLong(abstention.nonce());
        } else if (message instanceof Message.Compare compare) {
            compare.committed().write(out.writeEnum(Kind.COMPARE));
        } else if (message instanceof Message.Compared compared) {
            compared.committed().write(out.writeEnum(Kind.COMPARED));
            out.writeBoolean(compared.isKept());
        } else if (message instanceof Message.Offer offer) {
            writeBeat(offer.beat(), out.writeEnum(Kind.OFFER));
            offer.last().write(out);
            offer.terms().write(out);
            out.writeVarint(offer.sizeBytes()).writeVarint(offer.commitIndex());
        } else if (message instanceof Message.Fetch fetch) {
            out.writeEnum(Kind.FETCH)
                    .writeVarint(fetch.index())
                    .writeVarint(fetch.offset())
                    .writeVarint(fetch.length());
        } else if (message instanceof Message.Piece piece) {
            out.writeEnum(Kind.PIECE)
                    .writeVarint(piece.index())
                    .writeVarint(piece.offset())
                    .writeBytes(piece.bytes());
        } else if (message instanceof Message.Trial trial) {
            out.writeEnum(Kind.TRIAL).writeLong(trial.nonce()).writeVarint(trial.withinMicros());
        } else if (message instanceof Message.Ballast ballast) {
            out.writeEnum(Kind.BALLAST).writeLong(ballast.nonce()).writeVarint(ballast.piece());
            out.writeBytes(ballast.bytes());
        } else if (message instanceof Message.GotBallast got) {
            out.writeEnum(Kind.GOT_BALLAST).writeLong(got.nonce()).writeVarint(got.piece());
        } else if (message instanceof Message.Passed passed) {
            out.writeEnum(Kind.PASSED).writeLong(passed.nonce());
        } else if (message instanceof Message.Stopped stopped) {
            out.writeEnum(Kind.STOPPED).writeLong(stopped.trusteesIncarnation());
        } else if (message instanceof Message.StopNoted noted) {
            out.writeEnum(Kind.STOP_NOTED).writeLong(noted.stoppedIncarnation());
        } else if (message instanceof Message.Resume resume) {
            out.writeEnum(Kind.RESUME).writeLong(resume.stoppedIncarnation());
        } else if (message instanceof Message.Resumed resumed) {
            resumed.credential().write(out.writeEnum(Kind.RESUMED).writeLong(resumed.incarnation()));
        } else if (message instanceof Message.Relayed relayed) {
            out.writeEnum(Kind.RELAYED).writeVarint(relayed.sender()).writeBytes(relayed.envelope());
        } else {
            out.writeEnum(Kind.SPOILED).writeVarint(((Message.Spoiled) message).index());
        }
        return new byte[0];
    }

    public static Envelope decode(byte[] bytes) {
        var in = new ByteReader(bytes);
        int term = readTerm(in);
        var envelope = new Envelope(term, in.readLong(), Credential.read(in), readMessage(in, term));
        in.expectEnd();
        return envelope;
    }

    private static Message readMessage(ByteReader in, int term) {
        return switch (in.readEnum(Kind.values())) {
            case APPEND -> readAppend(in, term);
            case ACK -> new Message.Ack(in.readVarint(), Position.readIndex(in));
            case MISMATCH -> new Message.Mismatch(in.readVarint(), Position.readIndex(in), Position.readIndex(in));
            case SYNCED -> new Message.Synced(in.readLong(), Position.readIndex(in));
            case BEAT -> readBeat(in);
            case ALIVE -> new Message.Alive();
            case VOTE_REQUEST ->
                new Message.VoteRequest(in.readLong(), in.readEnum(Message.Ballot.values()), Position.read(in));
            case VOTE -> new Message.Vote(in.readLong(), readTerm(in), in.readBoolean());
            case TAKE_OVER -> new Message.TakeOver(Position.read(in));
            case READMIT -> new Message.Readmit(in.readLong(), Position.readIndex(in));
            case REPLACED -> new Message.Replaced(in.readLong());
            case FORKED -> new Message.Forked(in.readString());
            case ABSTENTION -> new Message.Abstention(in.readLong());
            case COMPARE -> new Message.Compare(Position.read(in));
            case COMPARED -> new Message.Compared(Position.read(in), in.readBoolean());
            case OFFER ->
                new Message.Offer(
                        readBeat(in), Position.read(in), Terms.read(in), in.readVarint(), Position.readIndex(in));
            case FETCH -> new Message.Fetch(Position.readIndex(in), in.readVarint(), in.readInt());
            case PIECE -> new Message.Piece(Position.readIndex(in), in.readVarint(), in.readBytes());
            case TRIAL -> new Message.Trial(in.readLong(), in.readVarint());
            case BALLAST -> new Message.Ballast(in.readLong(), in.readInt(), in.readBytes());
            case GOT_BALLAST -> new Message.GotBallast(in.readLong(), in.readInt());
            case PASSED -> new Message.Passed(in.readLong());
            case STOPPED -> new Message.Stopped(in.readLong());
            case STOP_NOTED -> new Message.StopNoted(in.readLong());
            case RESUME -> new Message.Resume(in.readLong());
            case RESUMED -> new Message.Resumed(in.readLong(), Credential.read(in));
            case RELAYED -> new Message.Relayed(in.readInt(), in.readBytes());
            case SPOILED -> new Message.Spoiled(Position.readIndex(in));
        };
    }

    private static int readTerm(ByteReader in) {
        int term = in.readInt();
        ByteReader.require(term <= MAX_TERM, "a term is out of range");
        return term;
    }

    private static void writeBeat(Message.Beat beat, ByteWriter out) {
        beat.previous().write(out.writeVarint(beat.sequence()));
        out.writeVarint(beat.commitIndex()).writeVarint(beat.openingIndex()).writeBoolean(beat.wantsAnswer());
    }

    private static Message.Beat readBeat(ByteReader in) {
        return new Message.Beat(
                in.readVarint(), Position.read(in), Position.readIndex(in), Position.readIndex(in), in.readBoolean());
    }

    private static Message.Append readAppend(ByteReader in, int term) {
        var append = new Message.Append(in.readVarint(), Position.read(in), Position.readIndex(in), Entry.readAll(in));
        List<Entry> entries = append.entries();
        if (!entries.isEmpty()) {
            Entry first = entries.get(0);
            ByteReader.require(
                    first.index() == append.previous().index() + 1
                            && first.term() >= append.previous().term()
                            && entries.get(entries.size() - 1).term() <= term,
                    "entries follow the previous one, and are not from a later term");
        }
        return append;
    }
}
