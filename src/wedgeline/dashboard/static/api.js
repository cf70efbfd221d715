// Requests to the dashboard server.

const REQUEST_TIMEOUT_MS = 8000;

export async function fetchJson(path, parameters) {
  const url = `api/${path}?${new URLSearchParams(parameters)}`;
  const response = await fetch(url, { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) }).catch(() => {
    throw new Error("the dashboard server does not answer");
  });
  const body = await response.json();
  if (!response.ok) throw new Error(body.error, { cause: response.status });
  return body;
}

/** Return the body or the error, or null if `getParameters` gives other parameters by the time of the response. */
export async function fetchCurrent(path, getParameters) {
  const parameters = getParameters();
  const outcome = await fetchJson(path, parameters).catch((error) => error);
  return JSON.stringify(parameters) === JSON.stringify(getParameters()) ? outcome : null;
}
