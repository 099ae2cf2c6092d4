const HEIGHT = 40;

/** The latest sample as a figure, over a chart of the recent ones that starts from zero. */
export function Trend({ title, unit, samples }: { title: string; unit: string; samples: readonly number[] }) {
  const top = 1.15 * Math.max(1, ...samples);
  const width = Math.max(1, samples.length - 1);
  const line = samples.map((sample, i) => `${i},${HEIGHT * (1 - sample / top)}`).join(' ');
  return (
    <section className="trend" aria-label={title}>
      <h2>{title}</h2>
      <p>
        <b>{samples.at(-1)?.toFixed(0) ?? '–'}</b> {unit}
      </p>
      <svg viewBox={`0 0 ${width} ${HEIGHT}`} preserveAspectRatio="none" aria-hidden>
        <polygon points={`0,${HEIGHT} ${line} ${width},${HEIGHT}`} />
        <polyline points={line} />
      </svg>
    </section>
  );
}
