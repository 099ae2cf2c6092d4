const MAX_EXPONENT = 2 ** 31 - 1;

/** The number is its digits, divided by ten to the power of the scale. */
interface DecimalParts {
  /** A whole number, with its sign and without leading zeros. */
  readonly digits: string;
  readonly scale: number;
}

export function parseDecimal(text: string): DecimalParts {
  const [, sign, whole, fraction = '', exponent = '0'] = /^(-?)(\d+)(?:\.(\d+))?(?:E([+-]\d+))?$/.exec(text) ?? [];
  if (!whole) throw new TypeError(`'${text}' is not a decimal.`);
  const [size, scale] = [(whole + fraction).replace(/^0+/, ''), fraction.length - Number(exponent)];
  if (Math.abs(scale) > MAX_EXPONENT) throw new RangeError(`The exponent of the decimal ${text} is too large.`);
  return { digits: size ? sign + size : '0', scale };
}

/** Returns the text that Java's `BigDecimal` has, which is the one that is stored. */
export function formatDecimal({ digits, scale }: DecimalParts): string {
  const [sign, size] = digits.startsWith('-') ? ['-', digits.slice(1)] : ['', digits];
  const withPoint = (text: string, after: number) =>
    after > 0 ? `${text.slice(0, -after)}.${text.slice(-after)}` : text;
  const exponent = size.length - 1 - scale;
  if (scale >= 0 && exponent >= -6) return sign + withPoint(size.padStart(scale + 1, '0'), scale);
  return `${sign}${withPoint(size, size.length - 1)}E${exponent < 0 ? '' : '+'}${exponent}`;
}
