/** Says in a sentence what has failed, and keeps the library's full account for those who ask. */
export function Failure({ what, error, retry }: { what: string; error: Error; retry: () => void }) {
  return (
    <div role="alert">
      {what} <button onClick={retry}>Try again</button>
      <details>
        <summary>Details</summary>
        {error.message}
      </details>
    </div>
  );
}
