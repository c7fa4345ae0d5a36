//! Times the decoding, tiling and encoding of an image: `measure_encoder MODEL IMAGE THREAD_COUNT [KERNEL_SET]`.

use std::error::Error;
use std::time::Instant;

use caldera_checkpoint::{Checkpoint, OpenOptions};
use caldera_kernels::Kernels;
use caldera_system::{PoolOptions, ThreadPool, WaitPolicy};
use caldera_vision::{ImageEncoder, ImageFile, ImageLayout};

fn main() -> Result<(), Box<dyn Error>> {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let [model_path, image_path, thread_count, kernel_names @ ..] = &arguments[..] else {
        return Err("usage: measure_encoder MODEL IMAGE THREAD_COUNT [KERNEL_SET]".into());
    };
    let kernels = kernel_names.first().map_or(Ok(Kernels::detect()), |name| Kernels::from_name(name))?;
    let (checkpoint, thread_count) = (Checkpoint::open(model_path, OpenOptions::default())?, thread_count.parse()?);
    let model = checkpoint.get_image_encoder().ok_or("the model has no image encoder")?;
    let mut start = Instant::now();
    let mut print_time = |name: &str| {
        println!("{name}: {:.1} ms", 1e3 * std::mem::replace(&mut start, Instant::now()).elapsed().as_secs_f64());
    };
    let encoder = ImageEncoder::load(model, kernels, thread_count)?;
    print_time("load");
    let mut file = ImageFile::open(std::fs::read(image_path)?)?;
    let page = file.list_pages()[0];
    let raster = file.decode_page(0)?;
    print_time("decode");
    let tiles = ImageLayout::new(&model.config, page.width, page.height, false).cut_tiles(raster);
    print_time(&format!("cut {} bytes", tiles.iter().map(|tile| tile.compressed_pixels.len()).sum::<usize>()));
    let pool = ThreadPool::new(&PoolOptions { thread_count, wait_policy: WaitPolicy::Spin, cores: Vec::new() });
    tiles.iter().try_for_each(|tile| encoder.encode_tile(tile, &pool).map(drop))?;
    print_time(&format!("encode {} tiles", tiles.len()));
    Ok(())
}
