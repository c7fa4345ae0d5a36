//! No file panics an image decoder, and a decoded page has the size of its header.

#![no_main]

use caldera_vision::ImageFile;

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let Ok(mut file) = ImageFile::open(input.to_vec()) else { return };
    for (index, page) in file.list_pages().to_vec().into_iter().enumerate() {
        if page.decoder_byte_count < 1 << 22
            && let Ok(raster) = file.decode_page(index)
        {
            assert_eq!((raster.width, raster.height), (page.width as usize, page.height as usize));
        }
    }
});
