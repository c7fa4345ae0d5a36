// The images of the chat page. A file is sent as it is, since the group decodes more formats than a browser shows.

import { createElement } from "./dom.js";

/** @typedef {{name: string, url: string}} ChatImage `url` is a `data:` URL. */

/** @returns {Promise<ChatImage>} */
export function readImage(file) {
  const reader = new FileReader();
  reader.readAsDataURL(file);
  return new Promise((resolve, reject) => {
    reader.onload = () => resolve({ name: file.name, url: reader.result });
    reader.onerror = () => reject(new Error(`${file.name} cannot be read.`));
  });
}

/** A browser shows the name instead of a TIFF file. */
export const createThumbnail = ({ name, url }) => Object.assign(createElement("img", "thumbnail"), { src: url, alt: name, title: name });

/** Returns the `content` of the user's message. */
export function createUserContent({ prompt, images }) {
  if (!images?.length) return prompt;
  return [...images.map(({ url }) => ({ type: "image_url", image_url: { url } })), { type: "text", text: prompt }];
}
