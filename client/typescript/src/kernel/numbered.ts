/** A set whose members are kept in the order of their numbers, which differ. */
export class Numbered<T extends { readonly number: number }> {
  readonly #all: T[] = [];

  get first(): T | undefined {
    return this.#all[0];
  }

  has(member: T): boolean {
    return this.#all[this.#indexOf(member.number)] === member;
  }

  add(member: T): void {
    if (!this.has(member)) this.#all.splice(this.#indexOf(member.number), 0, member);
  }

  delete(member: T): void {
    if (this.has(member)) this.#all.splice(this.#indexOf(member.number), 1);
  }

  before(number: number): T | undefined {
    const index = this.#indexOf(number);
    return index > 0 ? this.#all[index - 1] : undefined;
  }

  after(number: number): T | undefined {
    return this.#all[this.#indexOf(number + 1)];
  }

  #indexOf(number: number): number {
    let [from, to] = [0, this.#all.length];
    while (from < to) {
      const middle = (from + to) >>> 1;
      if (this.#all[middle]!.number < number) from = middle + 1;
      else to = middle;
    }
    return from;
  }
}
