/** A sum from which a term can be taken again without a trace, as it rounds only when it is read. */
export class ExactSum {
  /** The sum, times two to the power of `#scale`. */
  #scaled = 0n;
  #scale = 0;

  /** Takes a finite number. */
  add(term: number | bigint): void {
    let scale = 0;
    for (; typeof term === 'number' && !Number.isInteger(term); scale++) term *= 2;
    if (scale > this.#scale) [this.#scaled, this.#scale] = [this.#scaled << BigInt(scale - this.#scale), scale];
    this.#scaled += BigInt(term) << BigInt(this.#scale - scale);
  }

  get value(): number {
    // A very small term makes the scaled sum too large for a number.
    const excess = Math.min(this.#scale, Math.max(0, 4 * this.#scaled.toString(16).length - 1000));
    return Number(this.#scaled >> BigInt(excess)) * 2 ** (excess - this.#scale);
  }
}
