// Ends a stream at its signal, whatever the stream is waiting for.

export async function* untilAborted<T>(
  stream: AsyncGenerator<T, void>,
  signal: AbortSignal | undefined,
): AsyncGenerator<T, void> {
  if (!signal) return yield* stream;
  let end = () => {};
  const onAbort = () => end();
  signal.addEventListener('abort', onAbort);
  try {
    while (!signal.aborted) {
      const next = await new Promise<IteratorResult<T, void>>((resolve, reject) => {
        end = () => resolve({ done: true, value: undefined });
        stream.next().then(resolve, reject);
      });
      if (next.done) return;
      yield next.value;
    }
  } finally {
    signal.removeEventListener('abort', onAbort);
    // It cleans up once its wait is over.
    void stream.return();
  }
}
