package dev.hawser.server.directory;

import dev.hawser.kernel.wire.Problem;

/** Says that a request breaks a rule of the directory, and has changed nothing. */
public final class Refusal extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final Problem.Code code;
    private final String text;

    public Refusal(Problem.Code code, String text) {
        super(text, null, false, false);
        this.code = code;
        this.text = text;
    }

    /** Refuses, as invalid, unless the rule is kept. */
    @SuppressWarnings("AnnotateFormatMethod") // The annotation is not worth a dependency.
    public static void unless(boolean kept, String format, Object... values) {
        if (!kept) {
            throw new Refusal(Problem.Code.INVALID, format.formatted(values));
        }
    }

    public Problem problem() {
        return new Problem(code, text);
    }
}
