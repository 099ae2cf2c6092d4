package dev.hawser;

/** Only some {@linkplain Range ranges} of a share are open, and a key outside them was read or written. It says nothing of whether the key exists. */
public final class RangeNotOpenException extends ShareNotOpenException {
    private static final long serialVersionUID = 1;

    public RangeNotOpenException(String share, String key) {
        super(
                share,
                share + ":" + key
                        + " lies outside the ranges that are open here. Keep within them, or open a range that has it.");
    }
}
