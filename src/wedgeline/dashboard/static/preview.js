// The latest image and the latest hit, if the server was started with --preview.

import { fetchCurrent } from "./api.js";
import { createElement, getElement, renderChildren, setText } from "./dom.js";

let shownRunName = "";

function renderImage(kind, { caption, image_id: imageId }) {
  const source = `api/preview.png?${new URLSearchParams({ run: shownRunName, id: imageId })}`;
  renderChildren(`${kind}-image`, imageId ? [createElement("img", { src: source, alt: caption })] : []);
  setText(`${kind}-caption`, caption);
}

const renderNote = (caption) => ["latest", "hit"].forEach((kind) => renderImage(kind, { caption }));

/** `runName` is empty if there is no run to show, or no preview. */
export async function updatePreview(runName) {
  getElement("preview").hidden = !runName;
  if (runName !== shownRunName) renderNote("Loading");
  shownRunName = runName;
  if (!runName) return;
  const preview = await fetchCurrent("preview", () => ({ run: shownRunName }));
  if (preview instanceof Error) renderNote(`Unavailable: ${preview.message}`);
  else if (preview !== null) for (const [kind, image] of Object.entries(preview)) renderImage(kind, image);
}
